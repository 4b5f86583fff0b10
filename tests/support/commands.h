// The commands of leasefs_test_client, which support/client.py drives over pipes.
#pragma once

#include <google/protobuf/util/json_util.h>

#include <map>
#include <nlohmann/json.hpp>

#include "client/session/context.h"

namespace leasefs::testing {

using Json = nlohmann::json;

// A request or a reply: one line of JSON, then `payload_size` bytes.
struct Message {
  Json fields = Json::object();
  std::string payload;
};

using CommandTable = std::map<std::string, std::function<Result<Message>(const Message&)>>;

// Commands that use the client library as an application does. The first one connects.
void add_session_commands(client::Context& context, CommandTable& table);
// Commands that send single frames, and follow none of the protocol's rules.
void add_protocol_commands(client::Context& context, CommandTable& table);
// Commands that make the monotonic clock of the process stop or drift.
void add_clock_commands(CommandTable& table);

inline Json convert_to_json(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  std::string text;
  LEASEFS_CHECK(google::protobuf::util::MessageToJsonString(message, &text, options).ok());
  return Json::parse(text);
}

inline void parse_json(const Json& fields, google::protobuf::Message& message) {
  const auto status = google::protobuf::util::JsonStringToMessage(fields.dump(), &message);
  if (!status.ok()) throw std::invalid_argument(status.ToString());
}

}  // namespace leasefs::testing
