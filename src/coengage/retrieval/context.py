"""The state that the kernels of a request share."""

from coengage.index.histories import HISTORY_LIMIT
from coengage.index.tables import Lookup
from coengage.jit.types import Array, Bytes, Float32, Int32, Struct, UInt16, UInt32
from coengage.live.state import LiveState
from coengage.live.user_events import MAX_LIVE_EVENTS
from coengage.retrieval.attributes.conditions import Conditions
from coengage.retrieval.feedback import UserFeedback
from coengage.retrieval.graph import Graph
from coengage.retrieval.profiles import Profile
from coengage.retrieval.requests import MAX_COUNT, MAX_LISTED_ITEMS
from coengage.retrieval.routing import RequestOptions
from coengage.retrieval.scoring.accumulator import Accumulator
from coengage.retrieval.seeds import QueueSeed, Seed, SeedSelector

# Seen and listed items, and a request's results so far.
MAX_EXCLUSIONS = HISTORY_LIMIT + MAX_LIVE_EVENTS + MAX_LISTED_ITEMS + MAX_COUNT


class Ranking(Struct):
    """The fields of RankingConfig that kernels read."""

    entry_budget: int
    item_queue_weight: float
    cluster_weight: float
    pool_weight: float
    probe_weight: float
    trending_weight: float
    trending_min_users: int
    popular_weight: float
    head_limit: float
    soft_head_limit: float


class HeadQueue(Struct):
    """One request's head items in rank order. Those from `start` on wait for `head_limit`."""

    keys: Array[UInt32]
    values: Array[Int32]
    start: int
    end: int
    members: Bytes  # A bitmap by key.
    appended_count: int  # The head items among the results.
    # A copy of the candidates that are being appended.
    input_keys: Array[UInt32]
    input_values: Array[Int32]


class SharedList(Struct):
    """A list for all requests, which is computed again when the live state has changed."""

    keys: Array[UInt32]
    weights: Array[Float32]
    length: int


class ValueList(Struct):
    code: int  # Of its attribute value.
    length: int
    generation: int
    time_ms: int


class ValueLists(Struct):
    """A direct-mapped cache of the best items of attribute values."""

    generation: int  # Lists of another one are expired.
    lists: Array[ValueList]
    keys: Array[UInt32]
    weights: Array[Float32]
    codes: Array[UInt32]  # Of the values that the current request reads.
    code_count: int
    item_counts: Array[int]  # By attribute, of the values in the current request's `filter`.
    is_narrow: bool  # Those values have a small share of all items.
    has_unlisted_items: bool  # One of those values has more items than a list holds, or there is no `filter`.


class Fusion(Struct):
    """The arrays of a FusionNetwork, which are empty without one, and the scratch memory of rescoring."""

    sample_share: float
    protects_new_items: bool
    depth: int
    context_weights: Array[Float32]
    hidden_weights: Array[Float32]
    output_weights: Array[Float32]
    contexts: Array[Float32]
    request_weights: Array[Float32]  # `context_weights`, summed over the contexts.
    features: Array[Int32]  # A column per feature. They hold integers at first, and then the bits of floats.
    rows: Array[UInt16]  # By accumulator position: the candidate's row in `features`, or 0.
    # By candidate.
    keys: Array[UInt32]
    values: Array[Int32]
    positions: Array[Int32]
    totals: Array[Int32]
    candidate_count: int
    rescored_count: int  # The first candidates, which have features.


class SimilarItemMemory(Struct):
    # The popularity correction, and its factors for small degrees.
    list_exponent: float
    similar_exponent: float
    factors: Array[Float32]
    # The current item's neighbors in the graph.
    keys: Array[UInt32]
    weights: Array[float]
    # The items of its tiers so far, before any filter, and their lowest weight.
    ranked_keys: Array[UInt32]
    ranked_values: Array[Int32]  # Of the last selection.
    ranked_count: int
    min_weight: float


class SourceRange(Struct):
    """A source's entries in the accumulator, whose values sum to at most `share`."""

    start: int
    end: int
    share: float


class Context(Struct):
    graph: Graph
    live: LiveState
    ranking: Ranking
    head_items: Bytes  # A bitmap by key.
    fusion: Fusion
    trending_shares: Array[float]  # By half-life. They sum to 1.
    trending: SharedList
    has_traffic: bool  # In the last days. It is false for an old log that nothing has followed.
    popular: SharedList
    value_lists: ValueLists
    scenario_counts: Array[int]  # The rows of scenario_counts.py, or none.
    scenario_hashes: Array[UInt32]  # By row.
    trending_time_ms: int
    blocked_change_count: int  # Of the live items, when both lists were computed.
    # Scratch memory, valid during one kernel call.
    lookups: Array[Lookup]
    user_ids: Bytes
    seed_selector: SeedSelector
    user_feedback: UserFeedback
    extended_seeds: Array[Seed]
    conditions: Conditions
    accumulator: Accumulator
    head_queue: HeadQueue
    source_ranges: Array[SourceRange]
    similar_items: SimilarItemMemory
    leaders: SharedList  # The best items of all half-lives, before they are summed.


class RequestState(Struct):
    options: RequestOptions
    profile: Profile
    # The request's seed items, then its excluded items. An item without a key has NO_INDEX.
    listed_ids: Bytes
    listed_keys: Array[UInt32]
    listed_seed_count: int
    new_item_count: int  # Of the live state, before `listed_keys` were looked up.
    new_seed_count: int  # Of the distinct seed items that the version lacks, and whose queues have entries.
    # Encoded terms.
    filter: Bytes
    exclude_filter: Bytes
    max_per_value: Bytes
    seeds: Array[Seed]
    queue_seeds: Array[QueueSeed]
    newest_time_ms: int  # Of the seeds, or 0.
    first_list_end: int  # The accumulator position after the entries of the first seed.
    cluster: int  # NO_INDEX without one.
    entry_budget: int
    used_budget: int  # No item within this lower budget is still a candidate.
    is_truncated: bool  # The budget has cut off a seed's list.
    is_degraded: bool
    # Unlike `options`, these two are also valid if another server has ranked the request.
    is_binary: bool
    is_similar: bool
    # A result's value is its score in millionths, above SOURCE_BIT_COUNT bits of sources.
    result_keys: Array[UInt32]
    result_values: Array[Int32]
    result_count: int


class Batch(Struct):
    """The memory of the requests of one message."""

    requests: Array[RequestState]
    request_count: int
    profiles: Array[Profile]
    listed_keys: Array[UInt32]
    seeds: Array[Seed]
    queue_seeds: Array[QueueSeed]
    result_keys: Array[UInt32]
    result_values: Array[Int32]
    peer_new_ids: Bytes  # If another server has ranked the requests, the unread IDs of its new items.
