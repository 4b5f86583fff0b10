/*
 * The fences of placement changes, as in docs/design/protocol.md: one uncommitted batch on a stripe
 * with two mirrors, four servers, and epochs that change this stripe or only others.
 *
 * The client may keep an old placement and its ticket for any time, and messages may be late. No
 * disk is lost; shards.pml covers that. A server that restarts forgets its fences, and receives the
 * journaled ones before it serves again.
 *
 * Each MUTATE_* macro removes one rule. check_model.py requires a violation for each.
 */

#ifndef LAST_EPOCH
#define LAST_EPOCH 4
#endif
#define SERVER_COUNT 4

/* Sets of servers have one bit for each. */
#define has(set, s) ((set) >> (s) & 1)
#define add(set, s) set = set | (1 << (s))
#define remove(set, s) set = set & ~(1 << (s))
#define has_two(set) (((set) & ((set) - 1)) != 0)

/* The metadata server's journal. */
byte epoch = 1;
byte writable_set = 3;
byte in_sync_set = 3;
byte retired_set;
byte changed_epoch = 1; /* The last one with a new writable replica. */
byte fence_epoch;       /* Of the last fence that lists the stripe. */

/* Data servers. */
byte stripe_epochs[SERVER_COUNT];
byte stored_set;

/* The client. */
byte ticket_epoch = 1;
byte known_set = 3;
byte acknowledged_set;
bit is_freed;

inline start_epoch() {
  epoch++;
#ifndef MUTATE_JOURNALED_STRIPE_FENCE
  fence_epoch = epoch
#endif
}

inline change_other_stripes() {
  epoch++;
#ifdef MUTATE_STRIPE_FENCE_MEMORY
  fence_epoch = 0
#endif
}

inline raise_stripe_epoch(s, value) {
  stripe_epochs[s] = (value > stripe_epochs[s] -> value : stripe_epochs[s])
}

/* One copy round, whose source first fences the stripe. */
inline copy_replica(s, source) {
#ifndef MUTATE_COPY_FENCE
  raise_stripe_epoch(source, changed_epoch);
#endif
  stored_set = stored_set | (has(stored_set, source) << s);
  add(in_sync_set, s)
}

inline fetch_layout() {
  acknowledged_set = (changed_epoch > ticket_epoch -> 0 : acknowledged_set);
  ticket_epoch = epoch;
  known_set = writable_set
}

#ifdef MUTATE_STRIPE_FENCE_CHECK
#define admits(s) true
#else
#define admits(s) (ticket_epoch >= stripe_epochs[s])
#endif

/* I1, I8: every replica that counts as a mirror has a batch that its client has freed. */
#define step(guard, action) \
  :: d_step { guard -> action; assert(!is_freed || (in_sync_set & ~stored_set) == 0) }
#define may_change (epoch < LAST_EPOCH)
#define copy_step(s, source) \
  step(has(writable_set & ~in_sync_set, s) && has(in_sync_set, source), copy_replica(s, source))

#define server_steps(s) \
  step(!is_freed && has(known_set, s) && admits(s), add(stored_set, s); add(acknowledged_set, s)) \
  step(may_change && !has(writable_set, s), \
       add(writable_set, s); remove(retired_set, s); start_epoch(); changed_epoch = epoch) \
  step(may_change && has(writable_set, s) && (in_sync_set & ~(1 << s)) != 0, \
       remove(writable_set, s); remove(in_sync_set, s); add(retired_set, s); start_epoch()) \
  step(has(retired_set, s) && has_two(in_sync_set), remove(retired_set, s); remove(stored_set, s)) \
  copy_step(s, 0) copy_step(s, 1) copy_step(s, 2) copy_step(s, 3) \
  /* The journaled fences arrive, or the server restarts with them. */ \
  step(true, raise_stripe_epoch(s, fence_epoch)) \
  step(true, stripe_epochs[s] = fence_epoch)

active proctype run_stripe() {
  do
  server_steps(0)
  server_steps(1)
  server_steps(2)
  server_steps(3)
  step(may_change, change_other_stripes())
  step(!is_freed, fetch_layout())
  step(!is_freed && (known_set & ~acknowledged_set) == 0, is_freed = true)
  od
}
