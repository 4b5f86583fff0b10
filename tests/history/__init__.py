"""Records what clients of a real cluster send and receive, and checks it against the promises.

`python3 -m history --help`, with tests/ in PYTHONPATH, lists the stand-alone commands.
"""
