# `cluster start` succeeded for a data server whose disk was not mounted

`test_server_is_refused_while_its_only_disk_is_not_mounted` failed in two runs of the suite.

The fix for replaced machines makes a process with another identity wait until the name's owner has had time to reconnect. The old directory below an unmounted disk has such an identity, so after a failover its refusal
came later than the 2 s for which the command waits. The check of the directories now precedes that wait.

The first guess was that a new term shows a server as up before its registration. That change had no effect, and was taken back.
