"""Public datasets: `<name>/train.parquet`, `<name>/test.parquet`, and MovieLens as published in `raw/`."""

import pandas as pd

from coengage.events.tables import read_event_table

DATASET_NAMES = "gowalla", "tmall", "deskdrop", "tiktok", "movielens"


def load_dataset(directory, name):
    """Return the training and the test events. For MovieLens, those are each user's last 20%."""
    if name != "movielens":
        return [read_event_table(directory / name / f"{part}.parquet") for part in ("train", "test")]
    ratings = pd.read_csv(directory / "raw" / "ml-latest-small-ratings.csv").sort_values("timestamp", kind="stable")
    ratings = ratings.rename(columns={"userId": "user_id", "movieId": "item_id"})
    groups = ratings.groupby("user_id")
    is_test = groups.cumcount(ascending=False) < groups["item_id"].transform("size") // 5
    return [read_event_table(ratings[~is_test]), read_event_table(ratings[is_test])]
