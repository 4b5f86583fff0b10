#include "support/commands.h"

namespace leasefs::testing {
namespace {

using client::File;
using Ranges = std::vector<std::pair<uint64_t, size_t>>;  // Offsets and lengths.

class SessionCommands {
 public:
  explicit SessionCommands(client::Context& context) : context_(context) {}

  // Every reply names the session's client id at the end of the command.
  template <typename Function>
  Result<Message> run_command(Function function, const Message& request) {
    if (!session_) {
      ASSIGN_OR_RETURN(session_, context_.connect_session());
    }
    ASSIGN_OR_RETURN(Message reply, std::invoke(function, this, request));
    context_.get_runtime().run_locked(
        [&] { reply.fields["client_id"] = session_->get_client_id(); });
    return reply;
  }

  template <typename M>
  Result<Message> call_method(const Message& request) {
    typename M::Request message;
    parse_json(request.fields.at("request"), message);
    ASSIGN_OR_RETURN(auto reply, context_.run_task(session_->call(std::move(message))));
    return Message{convert_to_json(reply)};
  }

  Result<Message> disconnect(const Message& /*request*/) { return run(session_->disconnect()); }

  Result<Message> open_file(const Message& request) {
    pb::Open::Request message;
    parse_json(request.fields.at("request"), message);
    const client::OpenOptions options{.relaxed_ordering = request.fields.at("is_relaxed")};
    ASSIGN_OR_RETURN(auto file, context_.run_task(session_->open(std::move(message), options)));
    files_.push_back(std::move(file));
    Message reply{{{"handle", files_.size() - 1}}};
    context_.get_runtime().run_locked(
        [&] { reply.fields["size"] = files_.back()->get_attributes().size(); });
    return reply;
  }

  Result<Message> write_file(const Message& request) {
    const client::WritePiece piece{request.fields.at("offset"), request.payload};
    return run(get_file(request)->write({&piece, 1}));
  }

  Result<Message> write_pieces(const Message& request) {
    std::vector<client::WritePiece> pieces;
    std::string_view payload = request.payload;
    for (const auto& [offset, length] : request.fields.at("ranges").get<Ranges>()) {
      pieces.push_back({offset, payload.substr(0, length)});
      payload = payload.substr(length);
    }
    return run(get_file(request)->write(pieces));
  }

  Result<Message> append_to_file(const Message& request) {
    ASSIGN_OR_RETURN(auto offset, context_.run_task(get_file(request)->append(request.payload)));
    return Message{{{"offset", offset}}};
  }

  Result<Message> read_file(const Message& request) {
    const uint64_t offset = request.fields.at("offset");
    const size_t length = request.fields.at("length");
    return read_ranges(*get_file(request), {{offset, length}});
  }

  Result<Message> read_pieces(const Message& request) {
    return read_ranges(*get_file(request), request.fields.at("ranges").get<Ranges>());
  }

  Result<Message> sync_file(const Message& request) { return run(get_file(request)->sync()); }

  Result<Message> truncate_file(const Message& request) {
    return run(get_file(request)->truncate(request.fields.at("size"), false));
  }

  Result<Message> close_file(const Message& request) {
    auto reply = run(get_file(request)->close());
    context_.release(get_file(request));
    return reply;
  }

  Result<Message> abort_file(const Message& request) {
    context_.release(get_file(request));
    return Message{};
  }

  Result<Message> acquire_layout(const Message& request) {
    pb::Segment segment;
    parse_json(request.fields.at("segment"), segment);
    return run(get_file(request)->acquire_layout(decode_range(segment.range()), segment.iomode()));
  }

  Result<Message> set_lock(const Message& request) {
    pb::FileLock lock;
    parse_json(request.fields.at("lock"), lock);
    return run(get_file(request)->set_lock(std::move(lock), request.fields.at("wait"), {}));
  }

  Result<Message> get_ticket(const Message& request) {
    Message reply;
    context_.get_runtime().run_locked([&] { reply.payload = get_file(request)->get_ticket(); });
    return reply;
  }

 private:
  std::shared_ptr<File>& get_file(const Message& request) {
    return files_.at(request.fields.at("handle"));
  }

  Result<Message> read_ranges(File& file, const Ranges& ranges) {
    Message reply;
    // Not zeros, so that a hole that the library leaves unfilled is detected.
    for (const auto& [offset, length] : ranges) reply.payload.append(length, '?');
    std::vector<client::ReadPiece> pieces;
    std::span<char> buffer = reply.payload;
    for (const auto& [offset, length] : ranges) {
      pieces.push_back({offset, buffer.first(length)});
      buffer = buffer.subspan(length);
    }
    ASSIGN_OR_RETURN(auto byte_count, context_.run_task(file.read(pieces)));
    reply.payload.resize(byte_count);
    return reply;
  }

  Result<Message> run(Task<Status> task) {
    RETURN_IF_ERROR(context_.run_task(std::move(task)));
    return Message{};
  }

  client::Context& context_;
  std::unique_ptr<client::Session> session_;
  std::vector<std::shared_ptr<File>> files_;  // Indexed by handle.
};

}  // namespace

void add_session_commands(client::Context& context, CommandTable& table) {
  auto commands = std::make_shared<SessionCommands>(context);
  const auto add_command = [&](const char* name, auto function) {
    table[name] = [=](const Message& request) { return commands->run_command(function, request); };
  };
  add_command("Stat", &SessionCommands::call_method<pb::Stat>);
  add_command("MakeNode", &SessionCommands::call_method<pb::MakeNode>);
  add_command("ReadDirectory", &SessionCommands::call_method<pb::ReadDirectory>);
  add_command("Remove", &SessionCommands::call_method<pb::Remove>);
  add_command("Rename", &SessionCommands::call_method<pb::Rename>);
  add_command("Link", &SessionCommands::call_method<pb::Link>);
  add_command("GetExtendedAttributes", &SessionCommands::call_method<pb::GetExtendedAttributes>);
  add_command("SetExtendedAttribute", &SessionCommands::call_method<pb::SetExtendedAttribute>);
  add_command("SetAttributes", &SessionCommands::call_method<pb::SetAttributes>);
  add_command("disconnect", &SessionCommands::disconnect);
  add_command("open", &SessionCommands::open_file);
  add_command("write", &SessionCommands::write_file);
  add_command("append", &SessionCommands::append_to_file);
  add_command("read", &SessionCommands::read_file);
  add_command("write_pieces", &SessionCommands::write_pieces);
  add_command("read_pieces", &SessionCommands::read_pieces);
  add_command("sync", &SessionCommands::sync_file);
  add_command("truncate", &SessionCommands::truncate_file);
  add_command("close", &SessionCommands::close_file);
  add_command("abort", &SessionCommands::abort_file);
  add_command("acquire_layout", &SessionCommands::acquire_layout);
  add_command("set_lock", &SessionCommands::set_lock);
  add_command("get_ticket", &SessionCommands::get_ticket);
}

}  // namespace leasefs::testing
