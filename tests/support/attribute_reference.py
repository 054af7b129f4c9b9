"""Item attributes, and the options that read them, as plain Python."""

from collections import Counter, defaultdict

import pyarrow as pa

from coengage.events.attributes import ATTRIBUTE_SCHEMA


def create_attributes(items):
    """Return the table for `items`, which maps item IDs to dicts of value lists."""
    rows = [
        {"item_id": item_id, "attribute": name, "values": list(map(str, values))}
        for item_id, attributes in items.items()
        for name, values in attributes.items()
    ]
    return pa.Table.from_pylist(rows, ATTRIBUTE_SCHEMA)


def group_terms(terms):
    groups = defaultdict(list)
    for name, _, value in (term.decode().partition(":") for term in dict.fromkeys(terms)):
        groups[name].append(value)
    return groups


class ReferenceAttributes:
    def __init__(self):
        self.values = defaultdict(dict)  # By attribute and item.

    def apply_attributes(self, table):
        for row in table.to_pylist():
            self.values[row["attribute"]][row["item_id"]] = set(row["values"])

    def list_members(self, name, values):
        return {item_id for item_id, own_values in self.values[name].items() if not own_values.isdisjoint(values)}

    def select_matches(self, request, item_ids):
        matches = set(item_ids).intersection(
            *(self.list_members(*pair) for pair in group_terms(request.filter).items())
        )
        return matches.difference(*(self.list_members(*pair) for pair in group_terms(request.exclude_filter).items()))

    def list_narrowest_members(self, request):
        """Return the items of each value of the clause in `filter` with the fewest."""
        clauses = [
            [members for value in values if (members := self.list_members(name, [value]))]
            for name, values in group_terms(request.filter).items()
        ]
        return min(clauses, key=lambda clause: sum(map(len, clause)), default=[])

    def apply_options(self, request, item_ids):
        """Return those of the ranked `item_ids` that the request's filters and `max_per_value` permit."""
        limits = {name: min(map(int, values)) for name, values in group_terms(request.max_per_value).items()}
        counts, results = Counter(), []
        for item_id in filter(self.select_matches(request, item_ids).__contains__, item_ids):
            pairs = [(name, value) for name in limits for value in self.values[name].get(item_id, ())]
            if all(counts[name, value] < limits[name] for name, value in pairs):
                counts.update(pairs)
                results.append(item_id)
        return results
