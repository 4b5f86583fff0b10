#include "simulation/store.h"

namespace leasefs::simulation {

class SimulatedStore::Client : public journal::Store {
 public:
  Client(SimulatedStore& store, Node& node)
      : store_(store), simulator_(store.simulator_), node_(node) {}

  Future<Result<bool>> append_entry(uint64_t index, std::string entry) override {
    LEASEFS_CHECK(index > 0 && entry.size() <= kMaxEntrySize);
    return start_call<bool>(0s, [this, index, entry = std::move(entry)](auto send_reply) {
      send_reply(store_.append_entry(index, entry));
    });
  }

  Future<Result<std::vector<std::string>>> read_entries(uint64_t first_index,
                                                        Duration wait) override {
    return start_call<std::vector<std::string>>(wait, [this, first_index, wait](auto send_reply) {
      auto reply = [this, first_index, send_reply] {
        send_reply(store_.read_entries(first_index));
      };
      if (first_index <= store_.get_last_index()) return reply();
      store_.wait_for_append(wait, reply);
    });
  }

  Future<Status> save_snapshot(journal::Snapshot snapshot) override {
    return start_call<void>(0s, [this, snapshot = std::move(snapshot)](auto send_reply) {
      store_.save_snapshot(snapshot);
      send_reply(Status());
    });
  }

  Task<Status> save_node_value(std::string name, std::string value) override {
    co_return co_await start_call<void>(0s, [this, name, value](auto send_reply) {
      store_.node_values_[name] = value;
      if (value.empty()) store_.node_values_.erase(name);
      send_reply(Status());
    });
  }

  Task<Result<std::vector<std::string>>> list_node_values() override {
    co_return co_await start_call<std::vector<std::string>>(0s, [this](auto send_reply) {
      std::vector<std::string> values;
      for (const auto& [name, value] : store_.node_values_) values.push_back(value);
      send_reply(std::move(values));
    });
  }

  [[nodiscard]] journal::StoreUsage get_usage() const override { return store_.options_.usage; }

  Future<Result<journal::Snapshot>> load_snapshot() override {
    return start_call<journal::Snapshot>(0s,
                                         [this](auto send_reply) { send_reply(store_.snapshot_); });
  }

 private:
  // Runs `execute(send_reply)` at the store, unless the request is lost.
  template <typename T, typename Function>
  Future<Result<T>> start_call(Duration wait, Function execute) {
    Random& random = simulator_.get_random();
    const StoreOptions& options = store_.options_;
    Promise<Result<T>> promise(node_);
    simulator_.schedule_event(options.timeout + wait, [promise] {
      promise.set_value(make_error(ErrorCode::kTimeout, "the simulated store did not reply"));
    });
    const bool times_out =
        !store_.can_reach(node_) || random.draw_boolean(options.timeout_probability);
    if (times_out && random.draw_boolean()) return promise.get_future();

    auto send_reply = [this, promise, times_out](Result<T> result) {
      if (times_out || !store_.can_reach(node_)) return;
      simulator_.schedule_event(simulator_.get_random().draw_duration(store_.options_.delay),
                                [promise, result = std::move(result)]() mutable {
                                  promise.set_value(std::move(result));
                                });
    };
    simulator_.schedule_event(random.draw_duration(times_out ? options.late_delay : options.delay),
                              [this, execute = std::move(execute), send_reply] {
                                if (store_.can_reach(node_)) execute(send_reply);
                              });
    return promise.get_future();
  }

  SimulatedStore& store_;
  Simulator& simulator_;
  Node& node_;
};

SimulatedStore::SimulatedStore(Simulator& simulator, StoreOptions options)
    : simulator_(simulator), options_(options) {}

SimulatedStore::~SimulatedStore() = default;

journal::Store& SimulatedStore::attach_node(Node& node) {
  return *clients_.emplace_back(std::make_unique<Client>(*this, node));
}

void SimulatedStore::set_reachable(const Node& node, bool is_reachable) {
  if (is_reachable) {
    unreachable_nodes_.erase(node.get_index());
  } else {
    unreachable_nodes_.insert(node.get_index());
  }
}

bool SimulatedStore::can_reach(const Node& node) const {
  return is_available_ && !unreachable_nodes_.contains(node.get_index());
}

bool SimulatedStore::append_entry(uint64_t index, const std::string& entry) {
  if (index == get_last_index() + 1) {
    entries_.push_back(entry);
    for (auto& [id, callback] : std::exchange(append_waiters_, {})) callback();
  }
  return index > trimmed_index_ && index <= get_last_index() &&
         entries_[index - trimmed_index_ - 1] == entry;
}

Result<std::vector<std::string>> SimulatedStore::read_entries(uint64_t first_index) {
  if (first_index <= trimmed_index_) {
    return make_error(ErrorCode::kTrimmed, "entry {} has been trimmed", first_index);
  }
  const uint64_t page_size = simulator_.get_random().draw_value({1, 8, 1000});
  std::vector<std::string> page;
  for (uint64_t index = first_index; index <= get_last_index() && page.size() < page_size;
       ++index) {
    page.push_back(entries_[index - trimmed_index_ - 1]);
  }
  return page;
}

void SimulatedStore::save_snapshot(journal::Snapshot snapshot) {
  LEASEFS_CHECK(snapshot.index <= get_last_index());
  if (snapshot.index <= snapshot_.index) return;
  for (; trimmed_index_ < snapshot_.index; ++trimmed_index_) {
    if (keeps_trimmed_entries_) trimmed_entries_.push_back(std::move(entries_.front()));
    entries_.pop_front();
  }
  snapshot_ = std::move(snapshot);
}

std::vector<std::string> SimulatedStore::list_kept_entries() const {
  std::vector<std::string> entries = trimmed_entries_;
  entries.insert(entries.end(), entries_.begin(), entries_.end());
  return entries;
}

void SimulatedStore::wait_for_append(Duration timeout, Callback callback) {
  const uint64_t id = next_waiter_id_++;
  append_waiters_[id] = std::move(callback);
  simulator_.schedule_event(timeout, [this, id] {
    if (auto entry = append_waiters_.extract(id)) entry.mapped()();
  });
}

}  // namespace leasefs::simulation
