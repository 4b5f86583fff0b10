"""A data server whose link passes only small packets blocks no write."""

from cluster.workloads import MIB, generate_bytes


def test_file_leaves_a_server_that_answers_pings_but_receives_no_payload(start_cluster,
                                                                         work_directory):
    cluster = start_cluster(data_servers=4, metadata_servers=1, is_partitionable=True)
    content = generate_bytes(16 * MIB)
    (work_directory / "source").write_bytes(content)
    config_path = cluster.write_client_config(operation_timeout="60s")
    with cluster.firewall.block_traffic(["writer"], ["ds1"], min_packet_size=1501):
        writer = cluster.start_process([cluster.binary, "put", "--config", config_path,
                                        work_directory / "source", "/file"], "writer")
        assert writer.wait() == 0
    assert "no WRITE on several connections" in cluster.get_client_log_path("writer").read_text()
    cluster.run_command("get", "/file", work_directory / "copy")
    assert (work_directory / "copy").read_bytes() == content


def test_file_leaves_a_server_that_receives_corrupt_payloads(start_cluster, work_directory):
    cluster = start_cluster(data_servers=4, metadata_servers=1, is_partitionable=True,
                            encryption="none")
    content = generate_bytes(16 * MIB)
    (work_directory / "source").write_bytes(content)
    config_path = cluster.write_client_config(operation_timeout="40s")
    # The loopback device verifies no TCP checksum.
    with cluster.firewall.block_traffic(["writer"], ["ds1"], min_packet_size=9000,
                                        statement="@th,64000,32 set 0x55555555"):
        writer = cluster.start_process([cluster.binary, "put", "--config", config_path,
                                        work_directory / "source", "/file"], "writer")
        assert writer.wait() == 0
    stripes = cluster.run_json_command("layout", "/file")["stripes"]
    assert all(state != "in_sync" for stripe in stripes
               for node, state in zip(stripe["servers"], stripe["states"]) if node == "ds1")
    cluster.run_command("get", "/file", work_directory / "copy")
    assert (work_directory / "copy").read_bytes() == content
