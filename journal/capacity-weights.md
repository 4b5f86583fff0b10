# Servers of different sizes

## Problem

Every server got the same share of each file. With one server four times as large as three others, 42% of the space that
`df` showed could not be used.

## Options

| Option | Verdict |
| --- | --- |
| Shares in proportion to capacity | One such server among 200 would receive four times the bytes over the same link, and make every checkpoint four times as long |
| Equal shares, and skip the full servers (before) | Right while the remaining space spans enough failure domains; strands it otherwise |
| Equal shares until a domain nears 1 / mirrors of the free space, then shares by free space (chosen) | No cost in a large cluster until it is nearly full. In a small one the large server's link limits the rate |

The threshold is 80% of that limit, which three equal servers with two mirrors stay below. In a model with files of 4 MiB per
stripe, servers of sizes 4:1:1:1, 4:1:1:1:1, 4:1:1:1:1:1:1:1, 9:4:2:1 and 3:3:1:1 all filled to within 2% of the mirrored capacity.

Weights do not make all of the space usable: with sizes 4:1:1:1, each byte needs a mirror on a small server, so the capacity is 3
and not 3.5. `df` now computes that bound. `test_df_is_true_with_one_large_server` fills such clusters on tmpfs through a mount.

## Unequal failure domains

A ring needs every domain to have at most 1 / mirrors of its slots. Giving two servers a second slot in racks of 101 and 99 would
double their load. The larger rack instead leaves its two fullest servers out, since the smaller one limits the rate anyway.
Free space is rounded to six bits for that choice, so that it seldom starts a new ring.
