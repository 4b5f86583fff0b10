#include "common/units.h"

#include <gtest/gtest.h>

namespace leasefs {
namespace {

TEST(UnitsTest, ParsesSizesAsPeopleTypeThem) {
  for (const char* text : {"64M", "64MiB", "64 mb", " 64m\r", "65536K", "67108864", "0.0625G"}) {
    EXPECT_EQ(parse_size(text).value_or(0), 64 * kMiB) << text;
  }
  for (const char* text :
       {"", "M", "-1", "-1M", "1.5", "12X", "1,5G", "nanG", "infG", "9000P", "5ib"}) {
    EXPECT_FALSE(parse_size(text)) << text;
  }
}

TEST(UnitsTest, ParsesDurationsAsPeopleTypeThem) {
  for (const char* text : {"1500ms", "1.5s", "1.5 S", "1s500ms"}) {
    EXPECT_EQ(parse_duration(text).value_or(0s), 1500ms) << text;
  }
  for (const char* text : {"", "10", "-1s", "inf", "ten seconds"})
    EXPECT_FALSE(parse_duration(text)) << text;
}

TEST(UnitsTest, FormatsSizes) {
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(3 * kGiB / 2), "1.5 GiB");
}

}  // namespace
}  // namespace leasefs
