#include "simulation/simulator.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "common/cluster_clock.h"

namespace leasefs::simulation {
namespace {

constexpr uint64_t kMaxEventsPerInstant = 5'000'000;
constexpr Duration kMaxDelay = 24h * 365;
constexpr int64_t kMillion = 1'000'000;
constexpr Duration kWallClockStart = 1'700'000'000s;
// Two nodes at opposite extremes stay within kMaxDriftPpm of each other.
constexpr int64_t kMaxNodeDriftPpm = kMaxDriftPpm / 2 - 1;

// Prefixes each message with the simulated time and the node.
class SimulationSink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulationSink(const Simulator& simulator) : simulator_(simulator) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const Node* node = simulator_.get_current_node();
    fmt::print(stderr, "{:11.6f} {:<9} {} {}\n", convert_to_seconds(simulator_.get_time()),
               node != nullptr ? node->get_name() : "-",
               spdlog::level::to_short_c_str(message.level), message.payload);
  }
  void flush_() override {}

  const Simulator& simulator_;
};

}  // namespace

Simulator::Simulator(uint64_t seed) : random_(seed), previous_logger_(spdlog::default_logger()) {
  auto logger =
      std::make_shared<spdlog::logger>("simulation", std::make_shared<SimulationSink>(*this));
  const char* level = std::getenv("LEASEFS_SIMULATION_LOG");
  logger->set_level(level != nullptr ? spdlog::level::from_str(level) : spdlog::level::critical);
  spdlog::set_default_logger(std::move(logger));
}

Simulator::~Simulator() {
  for (auto& node : nodes_) {
    node->set_paused(false);
    std::exchange(node->inputs_, {});
  }
  // The destructor of a callback may add or cancel events.
  while (!events_.empty()) events_.extract(events_.begin());
  spdlog::set_default_logger(previous_logger_);
}

Node& Simulator::add_node(std::string name) {
  return *nodes_.emplace_back(std::make_unique<Node>(*this, nodes_.size(), std::move(name)));
}

void Simulator::schedule_event(Duration delay, Callback callback) {
  add_event(nullptr, delay, std::move(callback));
}

void Simulator::run_for(Duration duration) {
  const SimulatedTime deadline = now_ + duration;
  while (run_next_event(deadline)) {
  }
}

bool Simulator::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const SimulatedTime deadline = now_ + std::min(timeout, kMaxDelay);
  while (!predicate()) {
    if (!run_next_event(deadline)) return predicate();
  }
  return true;
}

void Simulator::add_to_trace(uint64_t value) {
  constexpr uint64_t kFnvPrime = 0x100000001b3;
  trace_hash_ = (trace_hash_ ^ value) * kFnvPrime;
}

Simulator::EventKey Simulator::add_event(Node* node, Duration delay, Callback callback) {
  const EventKey key{now_ + std::clamp(delay, Duration::zero(), kMaxDelay), next_sequence_++};
  events_.emplace(key, Event{node, std::move(callback)});
  return key;
}

bool Simulator::run_next_event(SimulatedTime deadline) {
  if (events_.empty() || events_.begin()->first.first > deadline) {
    now_ = deadline;
    return false;
  }
  auto entry = events_.extract(events_.begin());
  Node* node = entry.mapped().node;
  if (node != nullptr && node->is_paused_) {
    node->deferred_events_.insert(std::move(entry));
    return true;
  }
  if (entry.key().first > now_) {
    now_ = entry.key().first;
    event_count_at_last_advance_ = event_count_;
  }
  if (++event_count_ - event_count_at_last_advance_ > kMaxEventsPerInstant) {
    throw std::runtime_error(fmt::format("livelock: {} events without a delay, the last on node {}",
                                         kMaxEventsPerInstant, node ? node->get_name() : "-"));
  }
  add_to_trace(now_.count());
  add_to_trace(node != nullptr ? node->get_index() + 1 : 0);
  current_node_ = node;
  if (event_runner_) {
    event_runner_(entry.mapped().callback);
  } else {
    entry.mapped().callback();
  }
  current_node_ = nullptr;
  return true;
}

Node::Node(Simulator& simulator, uint32_t index, std::string name)
    : simulator_(simulator),
      index_(index),
      name_(std::move(name)),
      clock_offset_(simulator.random_.draw_duration({1h, 1000h})),
      drift_ppm_(simulator.random_.draw_value<int64_t>({-kMaxNodeDriftPpm, 0, kMaxNodeDriftPpm})),
      wall_clock_error_(simulator.random_.draw_duration({0s, 600s})) {}

void Node::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (!is_paused) simulator_.events_.merge(deferred_events_);
}

void Node::crash() {
  set_paused(false);
  const auto dropped_inputs = std::exchange(inputs_, {});
  std::vector<Callback> dropped_callbacks;
  auto& events = simulator_.events_;
  for (auto position = events.begin(); position != events.end();) {
    if (position->second.node == this) {
      dropped_callbacks.push_back(std::move(position->second.callback));
      position = events.erase(position);
    } else {
      ++position;
    }
  }
}

void Node::stop_clock(Duration duration) {
  clock_restart_time_ = std::max(clock_restart_time_, simulator_.now_) + duration;
  stopped_duration_ += duration;
}

LocalTime Node::get_time() const {
  const Duration now = std::max(simulator_.now_, clock_restart_time_) - stopped_duration_;
  const auto drift = static_cast<int64_t>(__int128_t{now.count()} * drift_ppm_ / kMillion);
  return LocalTime(clock_offset_ + now + Duration(drift));
}

int64_t Node::get_wall_time_ns() const {
  return (kWallClockStart + wall_clock_error_ + simulator_.now_).count();
}

uint64_t Node::generate_random() {
  return simulator_.random_.draw_bits();
}

void Node::post(Callback callback) {
  simulator_.add_event(this, 0s, std::move(callback));
}

void Node::post_input(Callback callback) {
  if (inputs_.empty() && !has_request_cost()) return post(std::move(callback));
  inputs_.push_back(std::move(callback));
  if (inputs_.size() == 1) post([this] { run_next_input(); });
}

void Node::run_next_input() {
  if (simulator_.now_ < busy_end_time_) {
    simulator_.add_event(this, busy_end_time_ - simulator_.now_, [this] { run_next_input(); });
    return;
  }
  Callback callback = std::move(inputs_.front());
  inputs_.pop_front();
  if (!inputs_.empty()) post([this] { run_next_input(); });
  callback();
}

void Node::post_parallel(Callback work, Callback on_done) {
  simulator_.add_event(this, simulator_.random_.draw_duration({1us, 200us}),
                       [this, work = std::move(work), on_done = std::move(on_done)]() mutable {
                         work();
                         post(std::move(on_done));
                       });
}

void Node::post_background(Callback work, Callback on_done) {
  post_parallel(
      [this, work = std::move(work)]() mutable {
        ++simulator_.background_event_count_;
        std::exchange(work, nullptr)();
      },
      std::move(on_done));
}

Runtime::TimerId Node::schedule_timer(Duration delay, Callback callback,
                                      TimerPriority /*priority*/) {
  // Converts to true time, rounding up so that the timer is never early on this node's clock.
  const __int128_t local_delay = std::clamp(delay, Duration::zero(), kMaxDelay).count();
  const Duration true_delay(static_cast<int64_t>(local_delay * kMillion / (kMillion + drift_ppm_)));
  const auto [time, sequence] = simulator_.add_event(this, true_delay + 2ns, std::move(callback));
  return {LocalTime(time), sequence};
}

void Node::cancel_timer(TimerId id) {
  const Simulator::EventKey key{id.first.time_since_epoch(), id.second};
  // extract() destroys the callback after the queue is consistent again.
  if (simulator_.events_.extract(key).empty()) deferred_events_.extract(key);
}

uint64_t Node::get_size_limit(const SizeLimit& limit) {
  auto& limits = simulator_.size_limits_;
  if (const auto entry = limits.find(limit.name); entry != limits.end()) return entry->second;
  uint64_t value = limit.value;
  if (simulator_.random_.draw_boolean(simulator_.shrink_probability_)) {
    value = std::min(value, simulator_.random_.draw_integer(limit.minimum, 4 * limit.minimum));
    spdlog::info("the limit {} is {}", limit.name, value);
  }
  limits.emplace(limit.name, value);
  return value;
}

void Node::reach_fault_point(std::string_view name) {
  if (name == "request_started") {
    busy_end_time_ = std::max(busy_end_time_, simulator_.now_) + request_cost_;
    return;
  }
  if (simulator_.fault_point_observer_) simulator_.fault_point_observer_(*this, name);
}

}  // namespace leasefs::simulation
