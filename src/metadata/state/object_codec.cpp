#include "metadata/state/object_codec.h"

#include "metadata/state/snapshot.h"
#include "metadata/state/state.h"

namespace leasefs::metadata {
namespace {

template <typename Message>
Result<Message> parse_object(uint64_t id, const std::string& bytes) {
  Message message;
  if (message.ParseFromString(bytes)) return message;
  return make_error(ErrorCode::kCorrupt, "the {} with id {} is malformed", message.GetTypeName(),
                    id);
}

std::string encode_value(const Inode& inode) {
  stored::InodeObject message;
  *message.mutable_attributes() = inode.attributes;
  message.mutable_attributes()->clear_file_id();
  message.set_link_count(inode.link_count);
  message.set_parent_id(inode.parent_id);
  message.set_entry_count(inode.entry_count);
  for (const auto& [directory_id, name_count] : inode.name_counts) {
    message.add_directory_ids(directory_id);
    message.add_name_counts(name_count);
  }
  for (const auto& [name, value] : inode.extended_attributes) {
    stored::ExtendedAttribute& attribute = *message.add_extended_attributes();
    attribute.set_name(name);
    attribute.set_value(value);
  }
  return message.SerializeAsString();
}

Result<Inode> decode_inode_object(uint64_t id, const std::string& bytes) {
  ASSIGN_OR_RETURN(auto message, parse_object<stored::InodeObject>(id, bytes));
  Inode inode{.attributes = std::move(*message.mutable_attributes()),
              .link_count = message.link_count(),
              .parent_id = message.parent_id(),
              .entry_count = message.entry_count()};
  inode.attributes.set_file_id(id);
  if (message.directory_ids_size() != message.name_counts_size()) {
    return make_error(ErrorCode::kCorrupt, "inode {} has {} directories and {} name counts", id,
                      message.directory_ids_size(), message.name_counts_size());
  }
  for (int index = 0; index < message.directory_ids_size(); ++index) {
    inode.name_counts[message.directory_ids(index)] = message.name_counts(index);
  }
  for (const stored::ExtendedAttribute& attribute : message.extended_attributes()) {
    inode.extended_attributes[attribute.name()] = attribute.value();
  }
  return inode;
}

std::string encode_value(const File& file) {
  stored::File message;
  encode_file(file, PlacementForm::kWithRingId, message);
  return message.SerializeAsString();
}

Result<File> decode_file_object(const State& state, uint64_t id, const std::string& bytes) {
  ASSIGN_OR_RETURN(const auto message, parse_object<stored::File>(id, bytes));
  ASSIGN_OR_RETURN(File file, decode_file(state, id, message));
  if (message.has_losses()) {
    file.losses = std::make_unique<LossState>(LossState::decode(message.losses()));
  }
  return file;
}

std::string encode_value(const DirectoryUsage& directory) {
  stored::DirectoryObject message;
  message.set_parent_id(directory.parent_id);
  message.set_previous_parent_id(directory.previous_parent_id);
  *message.mutable_usage() = encode_usage_counts(directory.usage);
  message.set_name(directory.name);
  message.set_link_digest(directory.link_digest);
  return message.SerializeAsString();
}

Result<DirectoryUsage> decode_directory_object(uint64_t id, const std::string& bytes) {
  ASSIGN_OR_RETURN(const auto message, parse_object<stored::DirectoryObject>(id, bytes));
  return DirectoryUsage{message.parent_id(), message.previous_parent_id(),
                        decode_usage_counts(message.usage()), message.name(),
                        message.link_digest()};
}

}  // namespace

stored::UsageCounts encode_usage_counts(const Usage& usage) {
  stored::UsageCounts counts;
  counts.set_byte_count(usage.byte_count);
  counts.set_file_count(usage.file_count);
  counts.set_trash_byte_count(usage.trash_byte_count);
  return counts;
}

Usage decode_usage_counts(const stored::UsageCounts& counts) {
  return {counts.byte_count(), counts.file_count(), counts.trash_byte_count()};
}

template <typename T>
char ObjectCodec<T>::get_key_suffix() {
  if (std::is_same_v<T, Inode>) return 'i';
  return std::is_same_v<T, File> ? 'f' : 'd';
}

template <typename T>
std::string ObjectCodec<T>::encode_object(const T& object) {
  return encode_value(object);
}

template <typename T>
Result<T> ObjectCodec<T>::decode_object([[maybe_unused]] const State& state, uint64_t id,
                                        const std::string& bytes) {
  if constexpr (std::is_same_v<T, Inode>) {
    return decode_inode_object(id, bytes);
  } else if constexpr (std::is_same_v<T, File>) {
    return decode_file_object(state, id, bytes);
  } else {
    return decode_directory_object(id, bytes);
  }
}

template struct ObjectCodec<Inode>;
template struct ObjectCodec<File>;
template struct ObjectCodec<DirectoryUsage>;

}  // namespace leasefs::metadata
