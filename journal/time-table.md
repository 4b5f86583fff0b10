# Where the time of the main job goes

## The question for separate machines

On 32 cores, 4,000 clients and 200 servers share their processors and have no links, so such a run cannot tell which machine limits the
real job. With 4,000 mounts and 200 servers on separate machines: which resource is full in each phase, for each pattern, and who finishes
last? And what changes at the full 2 TB, which has never run?
