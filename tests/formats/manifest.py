"""The description of a directory tree that a fixture stores as its expected content."""

import hashlib
import os
import stat


def describe_tree(root):
    """Returns the attributes and the content digest of each entry, by its relative path."""
    return {str(path.relative_to(root)): _describe_entry(path) for path in sorted(root.rglob("*"))}


def _describe_entry(path):
    attributes = path.lstat()
    entry = {"mode": stat.filemode(attributes.st_mode)}
    if path.is_symlink():
        entry["target"] = os.readlink(path)
    elif path.is_file():
        entry |= {"size": attributes.st_size, "link_count": attributes.st_nlink,
                  "modification_time_ns": attributes.st_mtime_ns,
                  "sha256": hashlib.sha256(path.read_bytes()).hexdigest(),
                  "extended_attributes": {name: os.getxattr(path, name).hex()
                                          for name in os.listxattr(path)}}
    return entry
