// Fields that are added to a reply in serialized form.
#pragma once

#include <google/protobuf/unknown_field_set.h>

namespace leasefs::metadata {

// Returns the string for the bytes of one element of the message field `field_number`. Only the
// receiver of `message` sees the field through its accessors.
template <typename Message>
std::string& add_serialized_field(Message& message, int field_number) {
  static const auto* const reflection = Message::GetReflection();
  return *reflection->MutableUnknownFields(&message)->AddLengthDelimited(field_number);
}

}  // namespace leasefs::metadata
