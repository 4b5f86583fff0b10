/*
 * Grant, recall, return, commit, fence, expiry and failover, as in docs/design/protocol.md,
 * for one byte range of one file, two clients and one data server (DS).
 *
 * Every action is one atomic step that may run whenever its guard holds, so any delay, pause or
 * partition is a schedule in which some actions do not run. Time is a set of countdowns that
 * advance_time decrements together. A client may replay any ticket that was ever issued to it.
 *
 * Two switches bound the state space. WRITE_COUNT=0 leaves out the state that clients keep, which
 * the fencing rules must not depend on. HAS_FENCES=0 leaves out time, fences and exclusive
 * layouts, which the rules for stamps and commits must not depend on. With that, HAS_SILENCE=1 has
 * time and silent clients in place of recalls.
 *
 * Each MUTATE_* macro removes one rule. check_model.py requires a violation for each.
 */

#ifndef GRANT_COUNT
#define GRANT_COUNT 2
#endif
#ifndef FAILOVER_COUNT
#define FAILOVER_COUNT 1
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 1
#endif
#ifndef LEASE
#define LEASE 1
#endif
#ifndef HAS_FENCES
#define HAS_FENCES 1
#endif
#ifndef HAS_SILENCE
#define HAS_SILENCE 0
#endif
#define SERVE_PERIOD 1

#define NONE 0
#define WRITE 1
#define EXCLUSIVE 2
#define conflicts(a, b) (a != NONE && b != NONE && (a == EXCLUSIVE || b == EXCLUSIVE))
#define is_older(term_a, seqid_a, term_b, seqid_b) \
  (term_a < term_b || (term_a == term_b && seqid_a < seqid_b))
#define decrement(countdown) countdown = (countdown > 0 -> countdown - 1 : 0)

typedef Ticket {
  unsigned epoch : 3;
  unsigned time_left : 2
}

/* The whole state of a layout, as in every reply. A term of 0 marks an empty message slot. */
typedef LayoutState {
  unsigned term : 2;
  unsigned seqid : 4;
  unsigned iomode : 2;
  bit may_stamp;
  unsigned time_left : 2 /* Of its ticket. */
}

/* What the metadata server (MDS) keeps for one client. */
typedef Record {
  /* Journaled. */
  unsigned iomode : 2;
  unsigned released_iomode : 2; /* Returned, and not covered by a fence yet. */
  bit is_removed;               /* Expired, evicted or revoked. */
  bit is_silent;                /* Its tickets have expired, and it keeps its layout. */
  bit has_commit_outcome;
  /* Lost at a failover. */
  unsigned seqid : 4;
  unsigned lease_left : 2;
  unsigned recall_left : 2;
  bit is_recalled;
  bit has_reconnected;
  bit is_eviction_acknowledged
}

typedef Client {
  LayoutState layout;
  LayoutState reply; /* A grant or renewal in flight. */
  unsigned known_term : 2;
  bit has_recall; /* A recall in flight. */
  bit is_returning;
  bit is_return_applied;
  bit has_transaction
}

Record records[2];
Client clients[2];

byte term = 1;
byte epoch = 1;
byte acknowledged_epoch = 1;
byte serve_bound; /* The MDS's upper bound of server_time_left. */
byte fence_left;  /* The MDS's upper bound of the tickets that the last fence covers. */

byte server_epoch = 1;
byte server_time_left;
bit server_has_evicted[2];
bit server_has_batch[2];

/* History variables. The last ticket of each client and iomode outlives all earlier ones. */
Ticket issued[4];
#define get_issued(c, iomode) issued[2 * (c) + iomode - 1]
bit is_committed[2];
byte highest_stamp_term;
byte grant_count;
byte write_count;

#ifdef MUTATE_FENCE_CHECK
#define is_fenced(c, ticket) false
#else
#define is_fenced(c, ticket) (ticket.epoch < server_epoch || server_has_evicted[c])
#endif
#define admits(c, ticket) (ticket.time_left > 0 && server_time_left > 0 && !is_fenced(c, ticket))
#define admits_any(c) (admits(c, get_issued(c, WRITE)) || admits(c, get_issued(c, EXCLUSIVE)))

#ifdef MUTATE_FENCE_WAIT
#define is_epoch_fence_complete true
#else
#define is_epoch_fence_complete (acknowledged_epoch == epoch || serve_bound == 0 || fence_left == 0)
#endif
#define is_removal_complete(c) \
  (records[c].is_eviction_acknowledged || serve_bound == 0 || records[c].lease_left == 0)
#define may_write_later (write_count < WRITE_COUNT)
#define is_connected(c) (records[c].has_reconnected && !records[c].is_removed)

#ifdef MUTATE_GRACE_STAMP
#define may_others_stamp(c) true
#else
#define may_others_stamp(c) \
  (records[c].has_reconnected || records[c].is_silent || records[c].iomode == NONE)
#endif

#ifdef MUTATE_SILENCE_WAIT
#define have_tickets_expired(c) true
#else
#define have_tickets_expired(c) (records[c].lease_left == 0)
#endif

#ifdef MUTATE_GRACE_PERIOD
#define GRACE_PERIOD 0
#else
#define GRACE_PERIOD LEASE
#endif

#ifdef MUTATE_BARRIER
#define is_stale(state, c) false
#else
#define is_stale(state, c) \
  is_older(state.term, state.seqid, clients[c].layout.term, clients[c].layout.seqid)
#endif

#define set_state(target, new_term, new_seqid, new_iomode, new_may_stamp, new_time) \
  target.term = new_term; \
  target.seqid = new_seqid; \
  target.iomode = new_iomode; \
  target.may_stamp = new_may_stamp; \
  target.time_left = new_time

#define increment_seqid(c) records[c].seqid = (may_write_later -> records[c].seqid + 1 : 0)
#define clear_state(target) set_state(target, 0, 0, NONE, false, 0)

#define age_ticket(aged) \
  decrement(aged.time_left); \
  aged.epoch = (aged.time_left > 0 -> aged.epoch : 0)

inline age_client(c) {
  decrement(records[c].lease_left);
  decrement(records[c].recall_left);
  decrement(clients[c].layout.time_left);
  decrement(clients[c].reply.time_left);
  age_ticket(get_issued(c, WRITE));
  age_ticket(get_issued(c, EXCLUSIVE))
}

inline advance_time() {
  age_client(0);
  age_client(1);
  decrement(serve_bound);
  decrement(server_time_left);
  decrement(fence_left)
}

inline forget_states(c) {
  records[c].seqid = 0;
  clear_state(clients[c].layout);
  clear_state(clients[c].reply)
}

/* Metadata server. */

#define can_grant(c, requested) \
  (grant_count < GRANT_COUNT && is_connected(c) && !records[c].is_recalled && \
   records[c].iomode < requested && !conflicts(requested, records[1 - c].iomode) && \
   !conflicts(requested, records[1 - c].released_iomode) && is_epoch_fence_complete && \
   (!records[1 - c].is_removed || is_removal_complete(1 - c)))

inline grant_layout(c, requested) {
  grant_count++;
  records[c].iomode = requested;
  increment_seqid(c);
  /* P2, I7: no conflicting ticket is admitted once the range is granted. */
  assert(!admits(1 - c, get_issued(1 - c, EXCLUSIVE)));
  assert(requested == WRITE || !admits_any(1 - c))
}

#define get_ticket_time(c) (records[c].is_recalled -> records[c].recall_left : LEASE)

inline send_state(c) {
  records[c].lease_left = LEASE;
#ifndef MUTATE_SILENCE_END
  records[c].is_silent = false;
#endif
  if
  :: may_write_later && records[c].iomode == NONE ->
    set_state(clients[c].reply, term, records[c].seqid, NONE, false, 0)
  :: may_write_later && records[c].iomode != NONE ->
    set_state(clients[c].reply, term, records[c].seqid, records[c].iomode, may_others_stamp(1 - c),
              get_ticket_time(c))
  :: else
  fi;
  if
  :: HAS_FENCES && records[c].iomode != NONE && get_ticket_time(c) > 0 ->
    get_issued(c, records[c].iomode).epoch = epoch;
    get_issued(c, records[c].iomode).time_left = get_ticket_time(c)
  :: else
  fi
}

inline start_recall(c) {
  records[c].is_recalled = true;
  records[c].recall_left = LEASE;
  increment_seqid(c);
  clients[c].has_recall = true
}

inline apply_return(c) {
#ifndef MUTATE_RELEASED_RANGES
  if
  :: HAS_FENCES && records[c].iomode > records[c].released_iomode ->
    records[c].released_iomode = records[c].iomode
  :: else
  fi;
#endif
  if
  :: records[c].iomode != NONE -> increment_seqid(c)
  :: else
  fi;
  records[c].iomode = NONE;
  records[c].is_recalled = false;
  records[c].recall_left = 0;
  clients[c].is_return_applied = true
}

inline start_fence() {
  epoch++;
  fence_left = LEASE;
  records[0].released_iomode = NONE;
  records[1].released_iomode = NONE
}

/*
 * Expiry, eviction and revocation. The abort record discards the uncommitted batch. Whatever the
 * client writes later is covered by the history of issued tickets, so its state is cleared.
 */
inline remove_layout(c) {
  records[c].is_removed = true;
  records[c].is_silent = false;
  records[c].iomode = NONE;
  records[c].is_recalled = false;
  records[c].recall_left = 0;
  server_has_batch[c] = is_committed[c];
  clients[c].has_recall = false;
  clients[c].is_returning = false;
  clients[c].is_return_applied = false;
  forget_states(c)
}

#ifdef MUTATE_COMMIT_LEASE_CHECK
#define can_commit(c) true
#else
#define can_commit(c) (records[c].iomode != NONE)
#endif

inline apply_commit(c) {
  /* P1, P4, I1: a commit never publishes a batch that an abort has discarded. */
  assert(server_has_batch[c]);
  records[c].has_commit_outcome = true;
  is_committed[c] = true
}

inline recover_record(c) {
  records[c].seqid = 0;
  records[c].lease_left = GRACE_PERIOD;
  records[c].recall_left = 0;
  records[c].is_recalled = false;
  records[c].has_reconnected = false;
  records[c].is_eviction_acknowledged = false;
#ifdef MUTATE_JOURNALED_RETURN
  records[c].released_iomode = NONE;
#endif
#ifdef MUTATE_JOURNALED_OUTCOME
  records[c].has_commit_outcome = false;
#endif
}

inline fail_over() {
  term++;
  recover_record(0);
  recover_record(1);
  acknowledged_epoch = 1;
  serve_bound = (HAS_FENCES -> GRACE_PERIOD : 0);
  fence_left = (epoch > 1 -> GRACE_PERIOD : 0)
}

/* Data server. */

inline apply_fences() {
  server_epoch = epoch;
  acknowledged_epoch = epoch;
  server_has_evicted[0] = records[0].is_removed;
  server_has_evicted[1] = records[1].is_removed;
  records[0].is_eviction_acknowledged = records[0].is_removed;
  records[1].is_eviction_acknowledged = records[1].is_removed
}

inline exchange_heartbeat() {
  apply_fences();
  server_time_left = SERVE_PERIOD;
  serve_bound = (serve_bound > SERVE_PERIOD -> serve_bound : SERVE_PERIOD)
}

inline restart_server() {
  server_epoch = 1;
  server_has_evicted[0] = false;
  server_has_evicted[1] = false;
#ifndef MUTATE_CLOSED_START
  server_time_left = 0
#endif
}

/* Client. */

inline reconnect_client(c) {
  clients[c].known_term = (WRITE_COUNT > 0 -> term : 0);
  records[c].has_reconnected = true
}

inline receive_state(c) {
  if
  :: !is_stale(clients[c].reply, c) ->
    set_state(clients[c].layout, clients[c].reply.term, clients[c].reply.seqid,
              clients[c].reply.iomode, clients[c].reply.may_stamp, clients[c].reply.time_left)
  :: else
  fi;
  clear_state(clients[c].reply)
}

/* Writes stay blocked until the reply to the return, whose seqid is then the barrier. */
inline receive_recall(c) {
  clients[c].is_returning = true;
  clients[c].has_recall = false
}

inline receive_return_reply(c) {
  clients[c].is_returning = false;
  clients[c].is_return_applied = false;
  if
  :: may_write_later ->
    set_state(clients[c].layout, term, records[c].seqid, records[c].iomode, false, 0)
  :: else
  fi
}

#define can_write(c) \
  (may_write_later && !clients[c].has_transaction && !clients[c].is_returning && \
   clients[c].layout.may_stamp && clients[c].layout.term == clients[c].known_term && \
   clients[c].layout.time_left > 0)

inline write_batch(c) {
  /* The client never uses a grant that its return has overtaken. */
  assert(records[c].iomode >= clients[c].layout.iomode);
  /* I3: every stamp of a term is above every stamp of an earlier term. */
  assert(clients[c].layout.term >= highest_stamp_term);
  highest_stamp_term = clients[c].layout.term;
  clients[c].has_transaction = true;
  server_has_batch[c] = true;
  write_count++;
  if
  :: !may_write_later -> forget_states(0); forget_states(1); highest_stamp_term = 0
  :: else
  fi
}

inline receive_commit_reply(c) {
  /* P5, I1: the client learns the true outcome, also from a later term. */
  assert(records[c].has_commit_outcome == is_committed[c]);
  clients[c].has_transaction = false;
  records[c].has_commit_outcome = false;
  is_committed[c] = false;
  server_has_batch[c] = false
}

#define step(guard, action) :: d_step { guard -> action }

#define client_steps(c) \
  step(can_grant(c, WRITE), grant_layout(c, WRITE)) \
  step(HAS_FENCES && can_grant(c, EXCLUSIVE), grant_layout(c, EXCLUSIVE)) \
  step(is_connected(c) && clients[c].reply.term == 0, send_state(c)) \
  step(!HAS_SILENCE && is_connected(c) && records[c].iomode != NONE && \
       !records[c].is_recalled && !clients[c].has_recall, start_recall(c)) \
  step(records[c].released_iomode != NONE, start_fence()) \
  step(HAS_SILENCE && !records[c].is_removed && have_tickets_expired(c), \
       records[c].is_silent = true) \
  step(!records[c].is_removed, remove_layout(c)) \
  step(!records[c].has_reconnected, reconnect_client(c)) \
  step(clients[c].reply.term != 0, receive_state(c)) \
  step(clients[c].has_recall && !clients[c].is_returning, receive_recall(c)) \
  step(is_connected(c) && clients[c].is_returning && !clients[c].is_return_applied && \
       !clients[c].has_transaction, apply_return(c)) \
  step(is_connected(c) && clients[c].is_return_applied, receive_return_reply(c)) \
  step(can_write(c), write_batch(c)) \
  step(records[c].has_reconnected && clients[c].has_transaction && \
       !records[c].has_commit_outcome && can_commit(c), apply_commit(c)) \
  step(records[c].has_reconnected && clients[c].has_transaction && \
       (records[c].has_commit_outcome || records[c].is_removed), receive_commit_reply(c)) \
  /* P2: no ticket is admitted once an expiry, eviction or revocation is complete. */ \
  step(records[c].is_removed && is_removal_complete(c), assert(!admits_any(c)))

active proctype run_cluster() {
  d_step { reconnect_client(0); reconnect_client(1) };
  do
  client_steps(0)
  client_steps(1)
  step(HAS_FENCES || HAS_SILENCE, advance_time())
  step(HAS_FENCES, apply_fences())
  step(HAS_FENCES, exchange_heartbeat())
  step(HAS_FENCES, restart_server())
  step(term <= FAILOVER_COUNT, fail_over())
  od
}
