"""TLS on the public port."""

import ssl

from coengage.config.cluster import SecurityConfig
from coengage.core.errors import InvalidInputError


def create_public_tls_context(security: SecurityConfig) -> ssl.SSLContext | None:
    if security.tls_certificate is None:
        if security.tls_key:
            raise InvalidInputError("security.tls_key is set without security.tls_certificate")
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(security.tls_certificate, security.tls_key)
    except OSError as error:
        raise InvalidInputError(
            f"cannot load security.tls_certificate={security.tls_certificate} with tls_key={security.tls_key}: {error}"
        ) from error
    return context
