# Calls waited for up to two minutes for servers that had rebooted

**Found by** an independent tester, a model. After a power loss, the stall was 147 s where about 70 were due; reads waited 30 s, and copies 20 s.

**Cause.** A power loss closes no connection, and a waiting call sends nothing. With 4,000 clients, the link monitor found one dead write channel every 3 to 8 s, and watched no other channel.

**Fix.** Every channel with a pending call sends a keepalive after 3 s of silence, and a write channel after 10 s. A PING that finds a reset has all busy write channels pinged. Any reset would not do: one crashed server would then cost 800,000 PINGs.

**Tests.** `RebootTest.*`.
