/*
 * Write, confirm, commit, retirement, rebuild and removal of one erasure-coded stripe, as in
 * docs/design/erasure-coding.md: one transaction of one batch, K + M shards and SPARE_COUNT further
 * servers. layouts.pml covers the tickets and fences, which are the same as for mirrors.
 *
 * Every action is one atomic step that may run whenever its guard holds, so the metadata server
 * (MDS) may suspect any server at any time, and any message may be late. Up to LOSS_COUNT servers
 * restart with an empty disk, or with an old one, which for one batch is the same. Up to
 * RESTART_COUNT restart with their data.
 *
 * Each MUTATE_* macro removes one rule. check_model.py requires a violation for each.
 */

#ifndef K
#define K 2
#endif
#ifndef M
#define M 2
#endif
#ifndef SPARE_COUNT
#define SPARE_COUNT 1
#endif
#ifndef LOSS_COUNT
#define LOSS_COUNT M
#endif
#ifndef RESTART_COUNT
#define RESTART_COUNT 0
#endif
#ifndef CHANGE_COUNT
#define CHANGE_COUNT 3 /* Of the set of writable replicas. */
#endif
#define WIDTH (K + M)
#define SERVER_COUNT (WIDTH + SPARE_COUNT)

#define ABSENT 0
#define IN_SYNC 1
#define SYNCING 2
#define RETIRED 3

typedef Server {
  /* The placement. */
  unsigned state : 2;
  unsigned index : 3;
  /* The disk. A fragment keeps the index with which it was stored. */
  bit has_fragment;
  unsigned stored_index : 3;
  bit is_registering; /* It has restarted, and the MDS does not know yet. */
  /* What the client holds, and whether that is from before the incarnation that the MDS knows, or
   * from before the stripe's changed_epoch. */
  bit is_acknowledged;
  bit has_old_incarnation;
  bit has_old_epoch
}

Server servers[SERVER_COUNT];
bit is_freed; /* The client no longer has the batch. */
bit is_committed;
byte change_count;
byte restart_count;
byte loss_count;

/* History variable: the batch must survive this many further losses. */
byte tolerance;

/* Functions of the state, which update_sets() computes: sets of shard indexes, one bit each. */
byte writable_set;
byte in_sync_set;
byte stored_set; /* On any replica of the placement. */
bit has_all_acknowledgements;
bit has_unreported_loss; /* A replica in sync lacks the committed batch, and has yet to say so. */

hidden byte i;
#define count_bits(set) \
  ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1) + (set >> 3 & 1) + (set >> 4 & 1) + (set >> 5 & 1))
#define is_writable(s) (servers[s].state == IN_SYNC || servers[s].state == SYNCING)
#define get_bit(s) (1 << servers[s].index)
#define has_right_fragment(s) (servers[s].has_fragment && servers[s].stored_index == servers[s].index)

#ifdef MUTATE_INDEX_IN_KEY
#define finds_fragment(s) servers[s].has_fragment
#else
#define finds_fragment(s) has_right_fragment(s)
#endif
#ifdef MUTATE_INCARNATION_CHECK
#define has_current_incarnation(s) true
#else
#define has_current_incarnation(s) !servers[s].has_old_incarnation
#endif
#ifdef MUTATE_CHANGED_EPOCH
#define has_current_epoch(s) true
#else
#define has_current_epoch(s) !servers[s].has_old_epoch
#endif
#ifdef MUTATE_SYNCING_ACKNOWLEDGEMENT
#define must_acknowledge(s) (servers[s].state == IN_SYNC)
#else
#define must_acknowledge(s) is_writable(s)
#endif
#ifdef MUTATE_COMMIT_COUNT
#define COMMIT_COUNT K
#else
#define COMMIT_COUNT (K + 1)
#endif

#define is_proven(s) \
  (servers[s].is_acknowledged && has_current_incarnation(s) && has_current_epoch(s))
#define is_decodable (count_bits(stored_set) >= K)
#define can_rebuild(s) (is_decodable || (stored_set & get_bit(s)))

inline update_sets() {
  writable_set = 0;
  in_sync_set = 0;
  stored_set = 0;
  has_all_acknowledgements = true;
  has_unreported_loss = false;
  for (i : 0 .. SERVER_COUNT - 1) {
    writable_set = writable_set | (is_writable(i) -> get_bit(i) : 0);
    in_sync_set = in_sync_set | (servers[i].state == IN_SYNC -> get_bit(i) : 0);
    stored_set = stored_set | (servers[i].state != ABSENT && has_right_fragment(i) -> get_bit(i) : 0);
    has_all_acknowledgements = has_all_acknowledgements && (!must_acknowledge(i) || is_proven(i));
    has_unreported_loss = has_unreported_loss || servers[i].is_registering;
    /* I5: a replica that counts as in sync has the committed batch, or has just restarted. */
    assert(!is_committed || servers[i].state != IN_SYNC || servers[i].is_registering ||
           has_right_fragment(i))
  }
  /* I1, I8: a batch that the client has freed is decodable after as many losses as are promised. */
  assert(!is_freed || count_bits(stored_set) + 1 >= K + tolerance || tolerance == 0)
}

/*
 * `tolerance` is 1 + the number of losses that the batch must still survive, and 0 once more have
 * occurred. A restart that the MDS has not seen yet may be a loss that precedes the promise.
 */
inline promise_tolerance(count) {
  tolerance = (!has_unreported_loss && count + 1 > tolerance -> count + 1 : tolerance)
}

/* Client. */

inline store_fragment(s) {
  if
  :: !finds_fragment(s) -> servers[s].has_fragment = true; servers[s].stored_index = servers[s].index
  :: else
  fi
}

inline acknowledge_batch(s) {
  store_fragment(s);
  servers[s].is_acknowledged = true;
  servers[s].has_old_incarnation = false;
  servers[s].has_old_epoch = false
}

inline free_batch() {
  is_freed = true;
  promise_tolerance(1)
}

/* Metadata server. */

inline commit_batch() {
  is_committed = true;
  promise_tolerance(1);
  for (i : 0 .. SERVER_COUNT - 1) {
    servers[i].is_acknowledged = false;
    servers[i].has_old_incarnation = false;
    servers[i].has_old_epoch = false
  }
}

inline start_epoch() {
  change_count++;
  for (i : 0 .. SERVER_COUNT - 1) {
    servers[i].has_old_epoch = servers[i].is_acknowledged
  }
}

#ifdef MUTATE_INDEX_CHANGE
#define may_take_index(s, x) !is_writable(s)
#else
#define may_take_index(s, x) \
  (servers[s].state == ABSENT || (servers[s].state == RETIRED && servers[s].index == x))
#endif

inline add_replica(s, x) {
  servers[s].state = SYNCING;
  servers[s].index = x;
  start_epoch()
}

/* True if another replica of the shard of `s` satisfies `test`. */
#define is_peer(s, t, test) \
  (t < SERVER_COUNT && t != s && servers[t % SERVER_COUNT].index == servers[s].index && \
   test(t % SERVER_COUNT))
#define has_peer(s, test) \
  (is_peer(s, 0, test) || is_peer(s, 1, test) || is_peer(s, 2, test) || is_peer(s, 3, test) || \
   is_peer(s, 4, test) || is_peer(s, 5, test) || is_peer(s, 6, test))
#define is_in_sync(s) (servers[s].state == IN_SYNC)
#define is_in_sync_and_up(s) (is_in_sync(s) && !servers[s].is_registering)

#ifdef MUTATE_RETIREMENT_COUNT
#define may_retire(s) true
#else
#define may_retire(s) (count_bits(writable_set) > COMMIT_COUNT || has_peer(s, is_writable))
#endif
#ifdef MUTATE_REMOVAL_WAIT
#define may_remove(s) has_peer(s, is_writable)
#else
#define may_remove(s) has_peer(s, is_in_sync_and_up)
#endif

/* The new incarnation syncs if a writer may have left batches, or if it lacks a committed one. */
inline register_server(s) {
  servers[s].is_registering = false;
  servers[s].has_old_incarnation = servers[s].is_acknowledged;
#ifndef MUTATE_RESTART_SYNC
  if
  :: is_in_sync(s) && !(is_committed && finds_fragment(s)) -> servers[s].state = SYNCING
  :: else
  fi
#endif
}

/* Data server. */

/* An uncommitted batch of which too few fragments exist is skipped; a committed one never is. */
#ifdef MUTATE_SKIPPED_COMMIT
#define can_finish_sync(s) true
#else
#define can_finish_sync(s) (!is_committed || can_rebuild(s))
#endif

inline finish_sync(s) {
#ifdef MUTATE_UNCOMMITTED_COPY
#define copies_batch(s) (is_committed && can_rebuild(s))
#else
#define copies_batch(s) can_rebuild(s)
#endif
  if
  :: copies_batch(s) -> store_fragment(s)
  :: else
  fi;
  servers[s].state = IN_SYNC
}

inline lose_disk(s) {
  loss_count++;
  servers[s].has_fragment = false;
  servers[s].stored_index = 0;
  servers[s].is_registering = true;
  tolerance = (tolerance > 0 -> tolerance - 1 : 0)
}

#define step(guard, action) :: d_step { guard -> action; update_sets() }
#define is_serving(s) (is_writable(s) && !servers[s].is_registering)
#define may_change (change_count < CHANGE_COUNT)
#define add_step(s, x) step(x < WIDTH && may_change && may_take_index(s, x), add_replica(s, x))

#define server_steps(s) \
  /* WRITE, and CONFIRM. */ \
  step(!is_freed && is_serving(s), acknowledge_batch(s)) \
  step(is_freed && !is_committed && is_serving(s) && (finds_fragment(s) || can_rebuild(s)), \
       acknowledge_batch(s)) \
  step(servers[s].state == SYNCING && is_serving(s) && can_finish_sync(s), finish_sync(s)) \
  step(may_change && is_writable(s) && may_retire(s), servers[s].state = RETIRED; change_count++) \
  /* The server may miss the deletion, and keep the fragment. */ \
  step(servers[s].state == RETIRED && may_remove(s), servers[s].state = ABSENT) \
  add_step(s, 0) add_step(s, 1) add_step(s, 2) add_step(s, 3) add_step(s, 4) \
  step(loss_count < LOSS_COUNT, lose_disk(s)) \
  step(restart_count < RESTART_COUNT, restart_count++; servers[s].is_registering = true) \
  step(servers[s].is_registering, register_server(s))

active proctype run_stripe() {
  d_step {
    for (i : 0 .. WIDTH - 1) {
      servers[i].state = IN_SYNC;
      servers[i].index = i
    }
    update_sets()
  };
end:
  do
  server_steps(0)
  server_steps(1)
  server_steps(2)
  server_steps(3)
#if SERVER_COUNT > 4
  server_steps(4)
#endif
#if SERVER_COUNT > 5
  server_steps(5)
#endif
  step(!is_freed && has_all_acknowledgements, free_batch())
  step(is_freed && !is_committed && has_all_acknowledgements &&
       count_bits(in_sync_set) >= COMMIT_COUNT, commit_batch())
  /* A whole stripe survives any M losses. */
  step(is_committed && count_bits(in_sync_set) == WIDTH, promise_tolerance(M))
  od
}
