// Executes commands from standard input as one client of the cluster that LEASEFS_CONFIG names.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <iostream>

#include "support/commands.h"

namespace leasefs::testing {
namespace {

std::optional<Message> read_message() {
  std::string line;
  if (!std::getline(std::cin, line)) return std::nullopt;
  Message message{.fields = Json::parse(line)};
  message.payload.resize(message.fields.at("payload_size"));
  std::cin.read(message.payload.data(), std::ssize(message.payload));
  if (!std::cin) return std::nullopt;
  return message;
}

void write_message(Message message) {
  message.fields["payload_size"] = message.payload.size();
  std::cout << message.fields.dump(-1, ' ', false, Json::error_handler_t::replace) << '\n'
            << message.payload << std::flush;
}

Message describe_error(const Error& error) {
  return {{{"error_code", static_cast<uint32_t>(error.code)},
           {"errno", convert_to_errno(error.code)},
           {"error", error.message}}};
}

[[noreturn]] void serve_commands(client::ClientConfig config) {
  client::Context context(std::move(config));
  CommandTable table;
  add_session_commands(context, table);
  add_protocol_commands(context, table);
  add_clock_commands(table);
  while (auto request = read_message()) {
    auto reply = table.at(request->fields.at("command"))(*request);
    write_message(reply ? std::move(*reply) : describe_error(reply.error()));
  }
  std::_Exit(0);  // The end of input without a "disconnect" command is a client crash.
}

}  // namespace
}  // namespace leasefs::testing

int main() try {
  std::ios::sync_with_stdio(false);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("client"));
  auto config = leasefs::client::load_client_config({});
  if (!config) throw std::invalid_argument(config.error().message);
  leasefs::testing::serve_commands(std::move(*config));
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
