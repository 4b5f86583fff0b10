// The library's own logger, which passes messages to the application's handler.
#include <pthread.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <mutex>

#include "api/handles.h"

namespace leasefs::api {
namespace {

static_assert(LEASEFS_LOG_DEBUG == SPDLOG_LEVEL_DEBUG && LEASEFS_LOG_ERROR == SPDLOG_LEVEL_ERROR);

class HandlerSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  void set_handler(leasefs_log_handler handler, void* context) {
    const std::scoped_lock lock(mutex_);
    const std::scoped_lock fork_lock(fork_mutex_);
    handler_ = handler;
    context_ = context;
  }

  // fork() must not wait for `mutex_`: the running handler may need a lock of the forking thread.
  void prepare_fork() { fork_mutex_.lock(); }
  void resume_parent() { fork_mutex_.unlock(); }
  void resume_child() {
    std::construct_at(&mutex_);  // Its owner, if any, does not exist in the child.
    fork_mutex_.unlock();
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (handler_ == nullptr) return;
    const std::string text(message.payload.begin(), message.payload.end());
    handler_(context_, std::min<int>(message.level, LEASEFS_LOG_ERROR), text.c_str());
  }
  void flush_() override {}

  std::mutex fork_mutex_;  // Ensures that a child inherits a matching `handler_` and `context_`.
  leasefs_log_handler handler_ = nullptr;
  void* context_ = nullptr;
};

struct LibraryLog {
  LibraryLog() { logger.set_level(spdlog::level::off); }

  std::shared_ptr<HandlerSink> sink = std::make_shared<HandlerSink>();
  spdlog::logger logger{"leasefs", sink};
};

// Never destroyed: a client's threads may log while the process exits.
LibraryLog& get_library_log() {
  static auto* const log = new LibraryLog;
  return *log;
}

[[maybe_unused]] const int kForkHandlerRegistration = pthread_atfork(
    [] { get_library_log().sink->prepare_fork(); }, [] { get_library_log().sink->resume_parent(); },
    [] { get_library_log().sink->resume_child(); });

}  // namespace
}  // namespace leasefs::api

// Every spdlog::warn() and its relatives obtain their logger from this function. The definition in
// libspdlog.so returns the application's. This one replaces it within libleasefs.so only, because
// exports.map makes the symbol local.
spdlog::logger* spdlog::default_logger_raw() {
  return &leasefs::api::get_library_log().logger;
}

int leasefs_set_log_handler(leasefs_log_handler handler, void* context, int min_level) {
  const leasefs::api::ErrnoGuard errno_guard;
  using namespace leasefs::api;
  if (handler != nullptr && (min_level < LEASEFS_LOG_DEBUG || min_level > LEASEFS_LOG_ERROR)) {
    return report_error(EINVAL, fmt::format("min_level must be from {} to {}, but is {}",
                                            +LEASEFS_LOG_DEBUG, +LEASEFS_LOG_ERROR, min_level));
  }
  LibraryLog& log = get_library_log();
  log.sink->set_handler(handler, context);
  log.logger.set_level(handler == nullptr ? spdlog::level::off
                                          : static_cast<spdlog::level::level_enum>(min_level));
  return 0;
}
