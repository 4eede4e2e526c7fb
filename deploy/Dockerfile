# In an unpacked release: docker build --file deploy/Dockerfile --tag ruthven:0.4.0 .
ARG BASE_IMAGE=eclipse-temurin:21-jre
FROM ${BASE_IMAGE}

COPY LICENSE /opt/ruthven/
COPY bin /opt/ruthven/bin
COPY lib /opt/ruthven/lib
ENV PATH=/opt/ruthven/bin:$PATH
# The first command writes a class archive to lib, which later ones cannot.
RUN ruthven --version && chmod -R a+rX /opt/ruthven && install -d -o 10001 -g 10001 -m 700 /var/lib/ruthven

USER 10001:10001
# Clients and peers, HTTP, probes.
EXPOSE 7000 7001 7002
ENTRYPOINT ["ruthven"]
CMD ["--help"]
