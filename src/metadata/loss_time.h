// The time of the last mark or abort in any file. Those of earlier terms count as this one's start.
#pragma once

#include "metadata/term.h"

namespace leasefs::metadata {

class LossTime {
 public:
  explicit LossTime(Term& term) : time_(term.get_time()) {
    term.add_preparer([this, &term](const stored::Record& record) {
      for (const stored::Mutation& mutation : record.mutations()) {
        if (mutation.has_add_loss()) time_ = term.get_time();
      }
    });
    term.add_observer([this, &term](const Effects& effects) {
      if (!effects.files_with_new_aborts.empty()) time_ = term.get_time();
    });
  }
  LossTime(const LossTime&) = delete;
  LossTime& operator=(const LossTime&) = delete;

  [[nodiscard]] ClusterTime get_time() const { return time_; }

 private:
  ClusterTime time_;
};

}  // namespace leasefs::metadata
