// The options of TCP sockets, and the text form of their addresses.
#pragma once

#include <asio/ip/tcp.hpp>
#include <string>

namespace leasefs::rpc {

void set_socket_option(asio::ip::tcp::socket& socket, int level, int name, int value);
// Makes `socket` non-blocking, and sets the options that every connection has.
void configure_socket(asio::ip::tcp::socket& socket);
// Ends the connection, even if a forked child shares the descriptor.
void shut_down_socket(asio::ip::tcp::socket& socket);
bool has_local_peer(const asio::ip::tcp::socket& socket);
// Unread bytes mean that this process was paused or busy, not that the peer has stalled.
bool has_unread_bytes(const asio::ip::tcp::socket& socket);
// The bytes that were written to `socket` and that the peer has not acknowledged.
uint64_t count_unacknowledged_bytes(asio::ip::tcp::socket& socket);
// Closing `socket` then resets the connection.
void discard_unsent_bytes_on_close(asio::ip::tcp::socket& socket);

// Among thousands of bursty connections, BBR paces a few at a tiny fraction of their share for tens
// of seconds, and the slowest one decides the stall. Call it before connect() or listen(): a
// connection that starts with BBR keeps its pacing timer. See journal/send-window.md.
void replace_rate_based_congestion_control(int descriptor);

// Of this network namespace; 0 without /proc.
uint64_t read_irregular_segment_count();

std::string format_endpoint(const asio::ip::tcp::endpoint& endpoint);

}  // namespace leasefs::rpc
