/*
 * The order of writes with stamp leases, as in docs/design/protocol.md,
 * for one byte and two clients.
 *
 * Every action is one atomic step that may run whenever its guard holds. A reply takes effect with
 * its request, since a client that has not received it is one that does not use it yet. `latest`
 * is `true_time` or `true_time + WIDTH`, and `earliest` may be as high as `true_time`. All terms
 * share that time; a stamp of a later term outranks those of earlier ones.
 *
 * With HAS_OLD_CLIENT, client 1 knows neither leases nor margins. With HAS_CLOCK_STOP, the clock of
 * client 0 may fall behind, which the probe before a commit reveals. With HAS_TRUNCATE, the MDS
 * records the time of a truncate to 0.
 *
 * Each MUTATE_* macro removes one rule. check_model.py requires a violation for each.
 */

#ifndef FAILOVER_COUNT
#define FAILOVER_COUNT 0
#endif
#ifndef HAS_OLD_CLIENT
#define HAS_OLD_CLIENT 0
#endif
#ifndef HAS_CLOCK_STOP
#define HAS_CLOCK_STOP 0
#endif
#ifndef HAS_TRUNCATE
#define HAS_TRUNCATE 0
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif
#ifndef END_TIME
#define END_TIME 7
#endif
#define WIDTH 2
#define MARGIN 2
#define DURATION 4

/* Spin accepts no conditional expression in the argument of an inline. */
#define get_max(a, b) (a + (b > a) * (b - (a)))
#define get_rank(stamp_term, stamp) (16 * stamp_term + stamp)
#define is_old(c) (HAS_OLD_CLIENT && c == 1)

/* What the metadata server (MDS) keeps for one client. */
typedef Record {
  /* Journaled. */
  bit is_writer;
  bit is_only_writer;
  /* Lost at a failover. */
  bit has_reconnected;
  bit must_acknowledge;
  unsigned lease_expiry : 4
}

typedef Client {
  unsigned term : 2;
  bit is_only_writer;
  bit may_stamp;
  bit has_margin;
  bit is_acknowledging;
  unsigned stamp_floor : 4;
  unsigned return_stamp : 4; /* The highest of any call. */
  unsigned lease_start : 4;
  unsigned lease_expiry : 4;
  byte call_rank; /* Of the call in progress; 0 for none. */
  bit is_clock_behind;
  bit depends_on_clock
}

Record records[2];
Client clients[2];

byte true_time = 1;
byte term = 1;
bit is_margin_announced;
bit is_margin_confirmed;
bit is_raising;

/* History variables. */
byte highest_returned_rank;
byte truncate_time;
byte write_count;

#define has_live_lease(c) (records[c].lease_expiry > true_time)
#define has_any_lease (has_live_lease(0) || has_live_lease(1))
#define is_reclaimed(c) (records[c].has_reconnected || !records[c].is_writer)
#ifdef MUTATE_LEASE_GRACE
#define is_grace_over true
#else
#define is_grace_over (is_reclaimed(0) && is_reclaimed(1))
#endif
#define has_passed(c) (true_time > clients[c].return_stamp)
#define is_idle(c) (clients[c].call_rank == 0)

/* Metadata server. */

#ifdef MUTATE_OLD_CLIENT_WAIT
#define must_wait_for_leases(c) false
#else
#define must_wait_for_leases(c) (is_old(c) && has_any_lease)
#endif

inline send_state(c) {
  if
  :: is_old(c) && records[c].is_writer ->
#ifndef MUTATE_OLD_CLIENT_REFUSAL
    is_margin_confirmed = false;
#endif
    is_raising = false
  :: else
  fi;
  clients[c].has_margin = is_margin_announced && !is_old(c);
  clients[c].may_stamp = records[c].is_writer &&
                         (clients[c].may_stamp || (is_grace_over && !must_wait_for_leases(c)))
}

inline grant_layout(c, confers_only_writer) {
  records[c].is_writer = true;
  records[c].is_only_writer = confers_only_writer;
  clients[c].is_only_writer = confers_only_writer;
#ifndef MUTATE_GRANT_FLOOR
  clients[c].stamp_floor = get_max(clients[c].stamp_floor, true_time);
#endif
  send_state(c)
}

/* After a recall, also that of a truncate. The stamp lease stays. */
inline return_layout(c) {
  records[c].is_writer = false;
  records[c].is_only_writer = false;
  clients[c].is_only_writer = false;
  clients[c].may_stamp = false
}

inline raise_margin() {
  is_margin_announced = true;
  is_raising = true;
#ifndef MUTATE_MARGIN_CALLBACK
  records[0].must_acknowledge = records[0].is_writer;
  records[1].must_acknowledge = records[1].is_writer;
#endif
  clients[0].is_acknowledging = false;
  clients[1].is_acknowledging = false
}

#ifdef MUTATE_EARLY_MARGIN_END
#define can_end_margin (is_margin_announced && !is_raising)
#else
#define can_end_margin (is_margin_announced && !is_raising && !has_any_lease)
#endif

#ifdef MUTATE_LEASE_OVERLAP
#define can_grant_lease(c) is_margin_confirmed
#else
#define can_grant_lease(c) (is_margin_confirmed && !has_live_lease(1 - c))
#endif

inline grant_lease(c) {
  records[c].lease_expiry = true_time + DURATION;
  clients[c].lease_expiry = true_time + DURATION;
#ifndef MUTATE_LEASE_START
  clients[c].lease_start = true_time;
#endif
  clients[c].has_margin = true
}

inline forget_record(c) {
  records[c].has_reconnected = false;
  records[c].must_acknowledge = false;
  records[c].lease_expiry = 0;
  clients[c].is_acknowledging = false
}

inline fail_over() {
  term++;
  is_margin_announced = false;
  is_margin_confirmed = false;
  is_raising = false;
  truncate_time = 0;
  forget_record(0);
  forget_record(1)
}

/* Client. */

inline reconnect_client(c) {
  records[c].has_reconnected = true;
  clients[c].term = term;
  clients[c].may_stamp = false;
  clients[c].stamp_floor = 0;
#ifndef MUTATE_LEASE_TERM
  clients[c].lease_expiry = 0;
#endif
  clients[c].lease_start = 0
}

#define get_margin(c) ((clients[c].has_margin && !clients[c].is_only_writer) * MARGIN)
#define get_latest(c, error) (true_time + error - clients[c].is_clock_behind * (error + 1))
#define can_write(c) (is_idle(c) && clients[c].may_stamp)
#define can_commit(c) (!(clients[c].is_clock_behind && clients[c].depends_on_clock))

inline start_call(c, lowest_stamp, return_delay, is_verified) {
  write_count++;
  clients[c].stamp_floor = get_max(lowest_stamp, clients[c].stamp_floor + 1);
  clients[c].return_stamp = get_max(clients[c].return_stamp, clients[c].stamp_floor + return_delay);
  clients[c].call_rank = get_rank(clients[c].term, clients[c].stamp_floor);
  clients[c].depends_on_clock = clients[c].depends_on_clock || (HAS_CLOCK_STOP && is_verified);
  /* I3: a write that can be committed outranks those that returned before it started. */
  assert(!can_commit(c) || clients[c].call_rank > highest_returned_rank);
  /* The report of a lost write is not taken for one from before a truncate. */
#ifdef MUTATE_LOSS_TIME
  assert(clients[c].is_clock_behind || clients[c].stamp_floor >= truncate_time)
#else
  assert(clients[c].is_clock_behind || clients[c].stamp_floor + get_margin(c) >= truncate_time)
#endif
}

#ifdef MUTATE_MARGIN_WAIT
#define get_return_delay(c) 0
#else
#define get_return_delay(c) get_margin(c)
#endif
#define start_ordinary_call(c, error) \
  start_call(c, get_latest(c, error), get_return_delay(c), !clients[c].is_only_writer)

#define get_backdated_time(c, error) \
  get_max(get_latest(c, error) - MARGIN, clients[c].lease_start + 1)
#define get_leased_stamp(c, error) \
  get_max(get_backdated_time(c, error), clients[c].stamp_floor + 1)
#ifdef MUTATE_LEASE_EXPIRY
#define is_lease_valid(c, error) true
#else
#define is_lease_valid(c, error) (get_latest(c, error) < clients[c].lease_expiry)
#endif
#define can_use_lease(c, error) \
  (can_write(c) && !clients[c].is_only_writer && is_lease_valid(c, error) && \
   get_leased_stamp(c, error) < clients[c].lease_expiry)
#ifdef MUTATE_LEASE_CLOCK_CHECK
#define start_leased_call(c, error) start_call(c, get_backdated_time(c, error), 0, false)
#else
#define start_leased_call(c, error) start_call(c, get_backdated_time(c, error), 0, true)
#endif

inline finish_call(c) {
  highest_returned_rank = get_max(highest_returned_rank, clients[c].call_rank);
  clients[c].call_rank = 0
}

#ifdef MUTATE_ACKNOWLEDGEMENT_WAIT
#define can_acknowledge(c) clients[c].is_acknowledging
#else
#define can_acknowledge(c) (clients[c].is_acknowledging && has_passed(c))
#endif
#ifdef MUTATE_RELEASE_WAIT
#define can_release_lease(c) (clients[c].lease_expiry == 0)
#else
#define can_release_lease(c) (clients[c].lease_expiry == 0 && has_passed(c))
#endif
#define can_grant_layout(c) \
  (records[c].has_reconnected && is_grace_over && !records[c].is_writer && \
   !records[1 - c].is_only_writer)

#define step(guard, action) :: d_step { write_count < WRITE_COUNT && guard -> action }

#define write_steps(c, error) \
  step(can_write(c), start_ordinary_call(c, error)) \
  step(can_use_lease(c, error), start_leased_call(c, error))

#define client_steps(c) \
  step(can_grant_layout(c), grant_layout(c, false)) \
  step(can_grant_layout(c) && !records[1 - c].is_writer, grant_layout(c, true)) \
  step(records[c].has_reconnected, send_state(c)) \
  step(!records[c].has_reconnected, reconnect_client(c)) \
  step(clients[c].is_only_writer, clients[c].is_only_writer = false; \
       clients[c].depends_on_clock = HAS_CLOCK_STOP) \
  step(records[c].has_reconnected && !clients[c].is_only_writer && has_passed(c), \
       records[c].is_only_writer = false) \
  step(records[c].has_reconnected && is_idle(c) && has_passed(c), return_layout(c)) \
  step(HAS_TRUNCATE && records[c].has_reconnected && !records[1 - c].is_writer, \
       truncate_time = true_time) \
  step(records[c].has_reconnected && !is_old(c) && can_grant_lease(c), grant_lease(c)) \
  step(true, clients[c].lease_expiry = 0; clients[c].lease_start = 0) \
  step(records[c].has_reconnected && can_release_lease(c), records[c].lease_expiry = 0) \
  step(records[c].must_acknowledge && !is_old(c), clients[c].has_margin = true; \
       clients[c].is_acknowledging = true) \
  step(can_acknowledge(c), clients[c].is_acknowledging = false; \
       records[c].must_acknowledge = false) \
  write_steps(c, 0) \
  write_steps(c, WIDTH) \
  step(!is_idle(c) && (clients[c].is_only_writer || has_passed(c)), finish_call(c))

active proctype run_cluster() {
  d_step { reconnect_client(0); reconnect_client(1) };
end:
  do
  client_steps(0)
  client_steps(1)
  step(!is_raising && !is_margin_confirmed && is_grace_over &&
       !(HAS_OLD_CLIENT && records[1].is_writer), raise_margin())
  step(is_raising && !records[0].must_acknowledge && !records[1].must_acknowledge,
       is_raising = false; is_margin_confirmed = true)
  step(can_end_margin, is_margin_announced = false; is_margin_confirmed = false)
  step(HAS_CLOCK_STOP && true_time > 1, clients[0].is_clock_behind = true)
  step(term <= FAILOVER_COUNT, fail_over())
  step(true_time < END_TIME, true_time++)
  od
}
