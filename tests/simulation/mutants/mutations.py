"""The source edits that disable each protocol rule."""

import dataclasses


@dataclasses.dataclass
class Edit:
    """Replaces the only occurrence of `old_text` in `path`."""

    path: str
    old_text: str
    new_text: str


@dataclasses.dataclass
class Mutation:
    edits: list[Edit]
    model_mutation: str | None = None  # The same change in a model of spec/.
    simulator_flags: tuple[str, ...] = ()  # Those that leasefs_simulate needs to reach the rule.


MUTATIONS = {
    # A data server admits tickets of an earlier epoch.
    "fence_check": Mutation(
        [Edit("src/data/service/admission.cpp", "ticket.epoch() < min_epoch)", "false)")],
        "FENCE_CHECK",
    ),
    # A data server admits a WRITE whose ticket precedes a change of its stripe.
    "stripe_fence_check": Mutation(
        [Edit("src/data/service/admission.cpp", "ticket.epoch() >= fence->second", "true")],
        "STRIPE_FENCE_CHECK",
    ),
    # A client adopts a layout state that a recall or a return has overtaken.
    "stale_grant_barrier": Mutation(
        [Edit("src/client/session/layout_state.cpp", "if (version < barrier_)", "if (false)")],
        "BARRIER",
    ),
    # The commit of an expired client or a revoked layout is acknowledged.
    "commit_lease_check": Mutation(
        [
            Edit(
                "src/metadata/sessions.cpp",
                "RETURN_IF_ERROR(check_caller(caller));\n  return caller.request_id",
                "return caller.request_id",
            ),
            Edit(
                "src/metadata/layout/commit_service.cpp",
                "CO_RETURN_IF_ERROR(sessions_.check_caller(caller));",
                "if (term_.state.find_layout(request.layout_id()) == nullptr) break;",
            ),
        ],
        "COMMIT_LEASE_CHECK",
    ),
    # A new metadata server expires clients without waiting for their tickets.
    "grace_period": Mutation(
        [
            Edit(
                "src/metadata/layout/lease_timers.cpp",
                "term.state.clients) record_renewal(client_id);",
                "term.state.clients) record_lease_end(client_id, 0s);",
            )
        ],
        "GRACE_PERIOD",
    ),
    # A client counts as silent, and so can be evicted, while its tickets are valid.
    "silence_wait": Mutation(
        [Edit("src/metadata/layout/lease_timers.cpp", "(silence_clock_) + ticket_duration",
              "(silence_clock_) + 0 * ticket_duration")],
        "SILENCE_WAIT",
    ),
    # A client that has renewed still counts as silent in the next term.
    "silence_end": Mutation(
        [Edit("src/metadata/layout/lease_service.cpp", "write_silence(client, 0);", "")],
        "SILENCE_END",
    ),
    # Clients stamp in a new term while other writers may still use the old term's clock.
    "grace_stamp_rule": Mutation(
        [
            Edit(
                "src/metadata/layout/grace.h",
                "!unreclaimed_writer_counts_.contains(file_id)",
                "true",
            )
        ],
        "GRACE_STAMP",
    ),
    # A fence counts as complete before the data servers have acknowledged it.
    "fence_wait": Mutation(
        [Edit("src/metadata/layout/fences.h", "fence_id <= complete_id_", "true")], "FENCE_WAIT"
    ),
    # A commit counts acknowledgements from an earlier run of a data server.
    "commit_incarnation_check": Mutation(
        [Edit("src/metadata/layout/commit_checker.cpp", "is_current ?", "true ?")]
    ),
    # A write returns before every later stamp is known to outrank it.
    "write_ordering_wait": Mutation(
        [Edit("src/client/write/writer.cpp", "if (!options_.relaxed_ordering &&", "if (false &&")]
    ),
    # A write outside a stamp lease does not wait for the margin.
    "stamp_margin_wait": Mutation(
        [Edit("src/client/write/writer.cpp", "call.has_stamp_lease ? last", "true ? last")],
        "MARGIN_WAIT",
    ),
    # A staged write outside a stamp lease does not wait for the margin.
    "staged_margin_wait": Mutation(
        [Edit("src/client/staging/stamp_rule.cpp", "layout.get_stamp_margin().count()", "0")]
    ),
    # Adjacent staged writes share a stamp although it is valid for only one of them.
    "staged_merge_interval": Mutation(
        [
            Edit(
                "src/client/staging/stamp_rule.cpp",
                "next.earliest > stamps.latest || next.latest < stamps.earliest",
                "false",
            )
        ]
    ),
    # The size and reads miss the writes that are still in staging buffers.
    "staged_visibility": Mutation(
        [Edit("src/client/write/writer.h", "{ stager_.revoke_authorization(); }", "{}")]
    ),
    # Stamp leases are granted before the other writers know the margin.
    "stamp_margin_callback": Mutation(
        [
            Edit(
                "src/metadata/layout/stamp_leases.cpp",
                "callbacks.spawn_task(announce_margin(request));",
                "",
            )
        ],
        "MARGIN_CALLBACK",
    ),
    # A client confirms a margin while a call that was stamped without it is still waiting.
    "stamp_margin_acknowledgement": Mutation(
        [
            Edit(
                "src/client/session/session_state.cpp",
                "co_await handle->get_writer().wait_for_last_stamp();",
                "",
            )
        ],
        "ACKNOWLEDGEMENT_WAIT",
    ),
    # The stamp leases of two layouts may overlap.
    "stamp_lease_overlap": Mutation(
        [Edit("src/metadata/layout/pattern_index.cpp", "entry.expiry <= now", "now > 0")],
        "LEASE_OVERLAP",
    ),
    # Leased stamps may precede the start of their lease.
    "stamp_lease_start": Mutation(
        [
            Edit(
                "src/client/write/stamp_lease.cpp",
                "reply.start(), reply.expiry()",
                "0, reply.expiry()",
            )
        ],
        "LEASE_START",
    ),
    # A stamp lease is used for as long as the stamp, not the time, is before its expiry.
    "stamp_lease_expiry": Mutation(
        [Edit("src/client/write/stamp_clock.cpp", "latest >= bounds.expiry ||", "")],
        "LEASE_EXPIRY",
    ),
    # A call counts as leased if it merely starts in the pattern.
    "stamp_lease_pattern": Mutation(
        [
            Edit(
                "src/protocol/write_pattern.cpp",
                "intersect(range) == range",
                "offset == range.offset",
            )
        ],
    ),
    # Leased stamps may precede the grant of their layout.
    "leased_stamp_floor": Mutation(
        [
            Edit(
                "src/client/session/layout_state.cpp",
                "record_stamp(state.time(), /*binds_leased_stamps=*/true);",
                "",
            )
        ],
        "GRANT_FLOOR",
    ),
    # The status reuses its count of degraded stripes for a time that grows with the replicas, as
    # a rate-limited scan does. It shows only if the simulator shrinks the rate.
    "cached_degraded_count": Mutation(
        [
            Edit(
                "src/metadata/status_service.cpp",
                "reply.set_degraded_stripe_count("
                "count_degraded_stripes(is_reliable));",
                """static std::tuple<uint64_t, LocalTime, uint64_t> cache;
                auto& [term, expiry, count] = cache;
                if (term != term_.number || term_.runtime.get_time() >= expiry) {
                  const uint64_t rate = term_.runtime.get_size_limit({"scan_rate", 5'000'000});
                  size_t size = 0;
                  for (FileId id = 0; (id = term_.state.files.find_next(id)) != 0;) {
                    size += term_.state.files.at(id).stripes.size();
                  }
                  cache = {term_.number, term_.runtime.get_time() + Duration(1s) * size / rate,
                           count_degraded_stripes(is_reliable)};
                }
                reply.set_degraded_stripe_count(count);""",
            )
        ]
    ),
    # The status calls a server up until its heartbeats have been missing for failure_timeout.
    "status_probe": Mutation(
        [Edit("src/metadata/status_service.cpp", "co_await probes_.find_silent_servers()", "{}")]
    ),
    # A commit does not wait for the readers that rely on their view.
    "view_lease_revocation": Mutation(
        [Edit("src/metadata/layout/view_leases.cpp", "position == holders_.end())", "true)")]
    ),
    # A change of a leased inode does not wait for the holders of the directory lease.
    "directory_lease_revocation": Mutation(
        [Edit("src/metadata/namespace/directory_leases.cpp",
              "(leased_id == 0)", "(true)")]
    ),
    # A revocation of a directory lease sends its callbacks, but does not wait for their replies.
    "directory_callback_wait": Mutation(
        [
            Edit(
                "src/metadata/namespace/directory_leases.cpp",
                "std::ignore = co_await wait_for_all(term_.runtime, std::move(deliveries));",
                """scope_.spawn([](Runtime& runtime, std::vector<Task<Status>> tasks) -> Task<> {
                  std::ignore = co_await wait_for_all(runtime, std::move(tasks));
                }(term_.runtime, std::move(deliveries)));""",
            )
        ]
    ),
    # A client with deferred opens gets no callback once its cache lease has expired.
    "deferred_open_callback": Mutation(
        [Edit("src/metadata/namespace/cache_leases.cpp", "may_have_opens ?", "false ?")]
    ),
    # A client with too many unacknowledged revocations keeps its leases and misses the next ones.
    "revocation_overflow": Mutation(
        [Edit("src/metadata/namespace/cache_leases.cpp",
              "return start_generation(*holder);", "return;")]
    ),
    # A removed file is not retained for the deferred opens of an unreachable client.
    "deferred_open_retention": Mutation(
        [Edit("src/metadata/namespace/cache_leases.cpp",
              "if (holder->defers_opens &&", "if (false &&")]
    ),
    # A holder without a valid cache lease never learns of a revocation.
    "deferred_cache_revocation": Mutation(
        [Edit("src/metadata/namespace/cache_leases.cpp",
              "if (holder == nullptr) return;",
              "if (holder == nullptr || holder->expiry < term_.runtime.get_time()) return;")]
    ),
    # A file that is removed during grace is deleted before its readers have reclaimed it.
    "unlinked_file_retention": Mutation(
        [Edit("src/metadata/layout/soft_layout_service.cpp",
              "add_retention(preceding_record, file_id, true)", "{}")]
    ),
    # An only writer keeps reading its copies after it has lost and regained that status.
    "own_writes_version": Mutation(
        [Edit("src/client/read/own_writes.cpp", "!= layout_.get_version())", "< LayoutVersion())")]
    ),
    # A writable grant does not wait for an evicted only writer that relies on its view.
    "evicted_writer_revocation": Mutation(
        [Edit("src/metadata/layout/view_leases.cpp", "(!may_have_evicted_writer)", "(true)")]
    ),
    # The data cache answers with the bytes of an earlier view.
    "data_cache_version": Mutation(
        [Edit("src/client/read/cached_read.cpp", "layout.get_view().get_change_count()", "0")]
    ),
    # A replica reports no hole of an incomplete file.
    "lost_hole_report": Mutation(
        [Edit("src/data/index/lost_extents.cpp", "return range.is_empty() ?", "return true ?")]
    ),
    # A replica answers a read before it has reached the required version.
    "read_version_check": Mutation(
        [Edit("src/data/service/client_service.cpp", "< request.min_version()", "< 0")]
    ),
    # A client with an untrusted clock uses its cached names without a probe.
    "name_cache_probe": Mutation(
        [Edit("src/client/session/name_leases.cpp",
              "co_await lease->confirm_validity(is_valid)", "is_valid()")]
    ),
    # A client caches a reply that a revocation has overtaken.
    "overtaken_name_reply": Mutation(
        [Edit("src/client/session/name_leases.cpp", "return is_current;", "return true;")]
    ),
    # Prefetched bytes answer a read after a revocation of the view.
    "prefetch_revocation": Mutation(
        [Edit("src/client/read/read_stream.cpp",
              "view_->get_revocation_count() != revocation_count_", "false")]
    ),
    # Prefetched bytes answer a read after the expiry of the view lease.
    "prefetch_expiry": Mutation(
        [Edit("src/client/read/read_stream.cpp",
              "authorization_end_ = end_time;", "authorization_end_ = LocalTime::max();")]
    ),
    # A stripe is committed although too few of its replicas are in sync and up.
    "commit_quorum": Mutation(
        [Edit("src/metadata/layout/commit_service.cpp",
              "if (outcome.stripe_without_quorum)", "if (false)")]
    ),
    # A read joins the replies of shards that have different versions of the bytes.
    "shard_map_check": Mutation(
        [Edit("src/client/read/shard_read.cpp", "if (!have_equal_maps(replies) ||", "if (")],
        simulator_flags=("--erasure-coding",),
    ),
    # A migration finishes although its source has changed since the last pass.
    "migration_change_check": Mutation(
        [Edit("src/metadata/migration/migration_service.cpp",
              "source->change_count != request.change_count()", "false")],
        simulator_flags=("--migrations",),
    ),
    # A migration finishes although its copy lacks a replica.
    "migration_redundancy": Mutation(
        [Edit("src/metadata/migration/migration_service.cpp",
              "std::ranges::any_of(list_used_stripes(target), is_degraded)", "false")],
        simulator_flags=("--migrations",),
    ),
}
