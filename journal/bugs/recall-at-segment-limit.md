# Answering a recall lost writes at the segment limit

Found by an independent tester, a model. A layout had nearly 4,096 segments. A recall split one, the server refused the LAYOUTRETURN, and the client ended the layout with its uncommitted writes.

The server cannot widen the return by itself, because the client goes on writing outside the recalled range. So a client with more than half of the limit answers a recall by returning all its segments. Lowering them all to
read-only was not enough: the next write then split one. Decoding a list of segments also took quadratic time, 130 s in that run; it is now linear.

Cost: such a layout asks again for its ranges. Test: `SegmentLimitScenario`.
