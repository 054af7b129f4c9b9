from tests.support.s3 import get_s3_url  # noqa: F401
