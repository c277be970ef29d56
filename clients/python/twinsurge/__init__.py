"""A client for twinsurge. See Client, and Producer for sending."""

from ._client import Client
from ._nodes import Error
from ._producer import Producer

__all__ = ["Client", "Error", "Producer"]
