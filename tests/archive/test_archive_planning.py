"""The size of bundles, and the forecast for a log without an archive."""

import pytest

from coengage.config import parse_config
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.log.archive.bundle import MAX_BUNDLE_BYTES, plan_bundle
from coengage.log.archive.store import Archive
from coengage.log.format.records import RecordType
from coengage.log.format.segment import Segment
from coengage.log.metadata.catalog import Catalog
from coengage.log.metadata.forecast import LogForecast, LogGrowth, forecast_limit, measure_growth
from coengage.log.metadata.status import combine_log_status, read_log_status, read_storage_health
from coengage.roles.server.app.prometheus import collect_log_metrics
from tests.support.event_log import open_log, start_maintenance
from tests.support.waiting import wait_until_async

HOUR_MS, DAY = 3_600_000, 86_400


def describe_segment(size, time_ms):
    return Segment(3, "merged/name", size // 4, "", b"", (), RecordType.EVENT, True, 1, size, time_ms)


@pytest.mark.parametrize(
    ("segment_size", "segments_per_hour", "max_bundle_count"), [(1000, 8, 150), (192 << 20, 280, 9600)]
)
def test_local_segments_level_off_over_90_days(segment_size, segments_per_hour, max_bundle_count):
    segments, bundles = [], []
    for hour in range(90 * 24):
        segments += [describe_segment(segment_size, hour * HOUR_MS)] * segments_per_hour
        while inputs := plan_bundle(segments, bundles):
            assert inputs == segments[: len(inputs)]
            bundles.append(describe_segment(len(inputs) * segment_size, hour * HOUR_MS))
            del segments[: len(inputs)]
        assert len(segments) <= min(25 * segments_per_hour, MAX_BUNDLE_BYTES // segment_size)
    assert len(bundles) <= max_bundle_count
    assert max(bundle.decoded_size for bundle in bundles) <= MAX_BUNDLE_BYTES


@pytest.mark.parametrize("day_count", [1, 3, 30])
def test_forecast_names_the_first_limit(day_count):
    catalog = Catalog(1, [describe_segment(4000, hour * HOUR_MS + 1) for hour in range(24 * day_count)])
    now_ms, free_bytes = 24 * day_count * HOUR_MS, {"a": 480_000, "b": 240_000}
    assert forecast_limit(measure_growth(catalog, now_ms, None), 10, free_bytes) == LogForecast(10, "the disk of b")
    assert forecast_limit(measure_growth(catalog, now_ms, (day_count + 11) * DAY), 10, free_bytes)
    assert forecast_limit(measure_growth(catalog, now_ms, (day_count + 5) * DAY), 10, free_bytes) is None
    assert forecast_limit(measure_growth(catalog, now_ms + 8000 * DAY, None), 10, free_bytes) is None


async def test_status_of_a_cluster_without_an_archive_has_a_forecast(storage_cluster):
    async def read_status():
        health = await read_storage_health(log.files, dict.fromkeys(log.addresses, 5))
        status = combine_log_status(health, await read_log_status(log.etcd))
        return status if status and status.forecast and "disk" in status.forecast.limit else None

    async with open_log(storage_cluster.config) as log:
        await log.append_events(1000)
        await log.compact_log()
        async with start_maintenance(log):
            status = await wait_until_async(read_status, "the forecast")
    assert status.archive is None
    metrics = {metric.name: metric.samples[0].value for metric in collect_log_metrics(status)}
    assert metrics["coengage_log_days_until_full"] == status.forecast.days_until_full > 0


def test_forecast_of_the_segment_limit():
    forecast = forecast_limit(LogGrowth(10**12, 40 * 10**9 * 82, None), 0, {"a": 10**15})
    assert forecast == LogForecast(pytest.approx(92, abs=1), "200,000 segments")


async def test_error_for_a_malformed_url_omits_its_secret(s3_server):
    url = s3_server.get_url("archive").replace("s3://", "s3://key:a secret@")
    with pytest.raises(UnavailableError, match=r"^log\.archive is not a valid S3 URL$"):
        await Archive(parse_config({"log": {"archive": url}})).is_empty()


@pytest.mark.parametrize("location", ["", "relative/directory", "gs://bucket", "s3://"])
def test_invalid_archive_location_is_refused(location):
    with pytest.raises(InvalidInputError, match=r"log\.archive: expected an s3:// URL or an absolute"):
        parse_config({"log": {"archive": location}})
