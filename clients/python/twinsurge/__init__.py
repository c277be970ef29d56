"""A client for twinsurge. See Client, and Producer for sending."""

from ._client import Ack, Client
from ._mirror import Mirror
from ._nodes import Error
from ._producer import Producer

__all__ = ["Ack", "Client", "Error", "Mirror", "Producer"]
