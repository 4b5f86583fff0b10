// Extended attributes that are computed, not stored or listed, and the text form of a striping.
// Earlier releases refuse their namespace, so none of them stores such a value by mistake.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"
#include "protocol/namespace.pb.h"

namespace leasefs {

inline constexpr std::string_view kSystemAttributePrefix = "system.leasefs.";
// Of a file, or what a directory gives to new entries. Only a directory's is writable.
inline constexpr const char* kStripingAttribute = "system.leasefs.striping";
// The same, with the cluster's values in place of "default". Only stripe_count may remain so.
inline constexpr const char* kEffectiveStripingAttribute = "system.leasefs.effective_striping";
// "1" or "0", from the nearest directory that has a setting. Only a directory's is writable.
inline constexpr const char* kRequireCompleteAttribute = "system.leasefs.require_complete";
inline constexpr const char* kClusterIdAttribute = "system.leasefs.cluster_id";
// Of a directory, from the root of the file system.
inline constexpr const char* kPathAttribute = "system.leasefs.path";
// The configuration file of a mount, which answers this one itself.
inline constexpr const char* kConfigPathAttribute = "system.leasefs.config_path";
// The pb::Attributes of any inode, as from a STAT with `checks_rewrite`.
inline constexpr const char* kAttributesAttribute = "system.leasefs.attributes";
// Setting it to any value executes a pb::AcceptLoss.
inline constexpr const char* kAcceptLossAttribute = "system.leasefs.accept_loss";
// Followed by a layout id: a pb::DescribeLayout::Reply with the first holders from that id on.
inline constexpr std::string_view kLayoutPageAttributePrefix = "system.leasefs.layout_page.";
// A pb::GetServers::Reply with only the ids and names.
inline constexpr const char* kServersAttribute = "system.leasefs.servers";
// The following belong to directories, and reach nothing outside the directory's tree.
// A pb::GetQuotas::Reply with the caller's user and groups, the directory, and the quotas above it.
inline constexpr const char* kQuotasAttribute = "system.leasefs.quotas";
// Followed by the start_entry_id of a page, or 0: a pb::ListTrash::Reply. EAGAIN if that entry is
// gone.
inline constexpr std::string_view kTrashPageAttributePrefix = "system.leasefs.trash_page.";
// Followed by "COUNT.NAME": a pb::ReadDirectory::Reply that omits the first COUNT entries after
// NAME. An attribute's name is too short for the longest name of an entry.
inline constexpr std::string_view kDirectoryPageAttributePrefix = "system.leasefs.directory_page.";
// Setting it executes a pb::TrashCommand.
inline constexpr const char* kTrashCommandAttribute = "system.leasefs.trash_command";

// Returns text such as "stripe_unit=4194304 stripe_count=default mirrors=3 compression=never".
// With erasure coding it has a setting such as "erasure_coding=8+2" in place of mirrors.
std::string format_striping(const pb::StripingOptions& striping);
// Returns `striping` with the settings that `text` names. White space or commas separate them.
Result<pb::StripingOptions> apply_striping_text(pb::StripingOptions striping,
                                                std::string_view text);
// Returns "auto", "always", "never" or "default".
std::string format_compression(pb::Compression compression);

}  // namespace leasefs
