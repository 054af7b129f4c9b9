# From the repository's root: docker build -f deploy/Dockerfile -t coengage .
FROM python:3.12-slim
# The x86-64 levels whose kernels are precompiled. Any other CPU compiles them at each start.
ARG CPU_LEVELS="x86-64-v3 x86-64-v4"
ENV XDG_CACHE_HOME=/var/cache
# A container's /etc/machine-id doesn't identify the machine of its volume.
ENV COENGAGE_NODE__MACHINE_ID=""
COPY --chmod=755 deploy/container-entrypoint /usr/local/bin/
RUN --mount=type=bind,target=/source pip install --no-cache-dir /source
# The demo downloads etcd, and compiles the kernels of ingest, builds and requests.
RUN set -e; for level in $CPU_LEVELS; do COENGAGE_CPU_LEVEL=$level container-entrypoint demo --exit; done; \
    chmod -R a+rX /var/cache/coengage; \
    useradd --uid 10001 coengage; \
    install -d -o coengage -g coengage /var/lib/coengage
USER 10001
WORKDIR /var/lib/coengage
EXPOSE 8400
ENTRYPOINT ["container-entrypoint"]
