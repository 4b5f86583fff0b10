// Identifiers and the limits that every node enforces.
#pragma once

#include "common/units.h"

namespace leasefs {

// File, client and layout ids come from one journaled counter and are never reused.
using FileId = uint64_t;
using ClientId = uint64_t;
using LayoutId = uint64_t;
using ServerId = uint32_t;

inline constexpr FileId kRootId = 1;

inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 62;
inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxPathLength = 4095;
inline constexpr uint32_t kDefaultStripeUnit = kMiB;
inline constexpr uint32_t kMinStripeUnit = 64;
inline constexpr uint32_t kMaxStripeUnit = 64 * kMiB;
inline constexpr uint32_t kMaxStripeCount = 4096;
inline constexpr size_t kMaxSegmentCount = 4096;
// For one WRITE or READ.
inline constexpr size_t kMaxTransferSize = 8 * kMiB;
// No smaller READ is reported as scattered: it is sensitive to latency, and is no sign that the
// whole file is being read.
inline constexpr uint64_t kMinScatteredReadSize = 256 * kKiB;
inline constexpr size_t kMaxExtentCount = 65536;

}  // namespace leasefs
