# This file has NOT been built by a container engine.
# In the repository's root: docker build --file packaging/container/Dockerfile --tag widecore .
# docs/manual/operations.md#containers explains how to run the image.
FROM debian:12 AS build
COPY . /source
RUN /source/scripts/package.sh

FROM debian:12-slim
RUN --mount=type=bind,from=build,source=/source/build/packages,target=/packages \
    apt-get update && \
    useradd --system --uid 1000 --user-group --no-create-home widecore && \
    DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends /packages/widecore_*.deb && \
    rm -rf /var/lib/apt/lists && \
    install --directory --owner widecore --group widecore /var/lib/widecore
USER 1000:1000
VOLUME /var/lib/widecore
EXPOSE 7000 9042 9180 19042
ENTRYPOINT ["widecore"]
CMD ["server", "--config", "/etc/widecore/widecore.yaml"]
