"""A data server's configuration works as people type it, or the error names the key."""

import pytest


@pytest.mark.parametrize("key, value, cause", [
    ("index_memory", 4, "add a unit"), ("failure_domain", "", "failure_domain is empty"),
    *[("data_dir", path, "stray") for path in ("a, /b", "a,/b", "data ", "~/data")]])
def test_mistyped_value_is_refused(start_cluster, key: str, value: object, cause: str) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    with pytest.raises(AssertionError, match=cause):
        cluster.reconfigure_node("ds0", **{key: value})
    cluster.expect_exit("ds0")


def test_spellings_of_a_failure_domain_are_one_domain(start_cluster) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    for node, domain in zip(("ds0", "ds1", "ds2"), ("Rack1", "rack1 ", " RACK1")):
        cluster.reconfigure_node(node, failure_domain=domain)
    cluster.run_command("put", "-", "/file", "--stripe-count", "4", input="content")
    for stripe in cluster.run_json_command("layout", "/file")["stripes"]:
        assert "ds3" in stripe["servers"]
