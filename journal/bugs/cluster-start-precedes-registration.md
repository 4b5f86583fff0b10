# `cluster start` succeeded for a data server that was then refused

`test_server_is_refused_while_its_only_disk_is_not_mounted` failed once on a loaded machine. The command had returned 0 before the server's registration was refused.

A new term counts a server as up while it may still connect, and the command took that for its registration. It now also requires the version that the server reports when it registers.
The cause was inferred from the logs and the code; that test is the only one.
