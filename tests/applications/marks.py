"""Conditions on the machine that several test files share."""

import pytest

from support.kernel import HAS_SHARED_MAPPINGS

needs_shared_mappings = pytest.mark.skipif(not HAS_SHARED_MAPPINGS,
                                           reason="shared mappings on a mount need Linux 6.6")
