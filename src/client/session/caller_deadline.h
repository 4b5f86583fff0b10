// Chooses pb::RequestContext::caller_deadline for the attempts of one call. See
// journal/bugs/late-request-of-killed-caller.md.
#pragma once

#include "client/session/session.h"
#include "rpc/metadata_link.h"

namespace leasefs::client {

// The first deadline is about the time of departure. Each later one leaves twice the time that the
// previous attempt took, so that a file which others keep changing cannot starve the call.
class CallerDeadline {
 public:
  // `precondition` may be null. Unless it holds the caller, only the first deadline is certain.
  CallerDeadline(Runtime& runtime, rpc::MetadataLink& link, Precondition* precondition,
                 const SessionOptions& options);

  // Holds the caller until the returned deadline.
  ClusterTime start_attempt();
  // Call it after the metadata server's `refusal`. Fails after a timeout.
  Status prepare_retry(const Error& refusal);

 private:
  Runtime& runtime_;
  rpc::MetadataLink& link_;
  Precondition* precondition_;
  const SessionOptions& options_;
  LocalTime end_time_;
  LocalTime attempt_time_;
  Duration hold_duration_;
  bool is_retry_ = false;
};

}  // namespace leasefs::client
