# Build it in a checkout: docker build --file deploy/Dockerfile --tag meshwell .
# docs/operating/operating.md describes how to run it.
FROM python:3.11-bookworm AS build
WORKDIR /source
COPY requirements.lock ./
RUN python3 -m venv /opt/meshwell \
    && /opt/meshwell/bin/pip install --no-cache-dir --require-hashes -r requirements.lock
COPY LICENSE MANIFEST.in README.md pyproject.toml setup.py ./
COPY src src
RUN /opt/meshwell/bin/pip install --no-cache-dir --no-deps .

FROM python:3.11-slim-bookworm
COPY --from=build /opt/meshwell /opt/meshwell
RUN install -d -o 10001 -g 10001 -m 0700 /etc/meshwell /var/lib/meshwell /var/lib/meshwell-marker
USER 10001:10001
WORKDIR /etc/meshwell
EXPOSE 7400 7401
ENTRYPOINT ["/opt/meshwell/bin/meshwell"]
CMD ["run"]
