"""Control of local leasefs clusters and clients, for tests."""
