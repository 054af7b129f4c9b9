"""Connects the parts that answer recommendation requests in one process."""

from typing import NamedTuple

from coengage.roles.server.batching.batcher import Batcher
from coengage.roles.server.batching.direct import DirectResponder
from coengage.roles.server.batching.forwarded_calls import ForwardedCalls
from coengage.roles.server.batching.interval import BatchInterval
from coengage.roles.server.batching.peer_turns import PeerTurns
from coengage.roles.server.batching.permit import PermitIssuer
from coengage.roles.server.batching.responder import Responder
from coengage.roles.server.http.connection_group import ConnectionGroup
from coengage.roles.server.reads.failover import ReadForwarder
from coengage.roles.server.reads.retriever import Retriever
from coengage.roles.server.runtime.admission import compute_max_wait
from coengage.roles.server.shards.link import LinkGroup
from coengage.roles.server.shards.service import MessageQueue


class RequestPath(NamedTuple):
    batcher: Batcher
    direct: DirectResponder
    calls: ForwardedCalls
    peer_messages: MessageQueue


def create_request_path(
    retriever: Retriever, clients: ConnectionGroup, links: LinkGroup, forwarder: ReadForwarder, interval: BatchInterval
) -> RequestPath:
    responder, permits = Responder(retriever, clients, forwarder), PermitIssuer(retriever, clients)
    calls = ForwardedCalls(retriever, links, permits, responder)
    peer_messages = MessageQueue(compute_max_wait(clients.config.max_batch_delay))
    direct = DirectResponder(retriever, clients, calls)
    peers = PeerTurns(retriever, clients, links, permits, calls, peer_messages)
    return RequestPath(Batcher(clients, direct, responder, peers, interval), direct, calls, peer_messages)
