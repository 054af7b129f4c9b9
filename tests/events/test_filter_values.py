"""The values of the filters of the clients and of Recommender."""

import pytest

from coengage import InvalidInputError
from coengage.events.request_options import format_options


@pytest.mark.parametrize("option", ["filter", "exclude_filter"])
def test_dict_is_refused_as_the_values_of_an_attribute(option):
    with pytest.raises(InvalidInputError, match="a value or a list"):
        format_options(None, {option: {"category": {"$in": ["adult"]}}})
    assert format_options(None, {option: {"category": {"adult": 1}.keys()}}) == {option: {"category": ["adult"]}}
