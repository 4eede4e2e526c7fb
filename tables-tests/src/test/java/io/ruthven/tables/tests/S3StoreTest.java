package io.ruthven.tables.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.export.ParallelTasks;
import io.ruthven.tables.store.ObjectConflictException;
import io.ruthven.tables.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class S3StoreTest {
    private final Services services = Services.getShared();
    private final String url = Services.createS3Url();

    /** F60. The larger object has several parts. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 17 << 20})
    void writerRecognizesItsObjectAfterALostResponse(int size) throws IOException {
        byte[] bytes = new byte[size];
        new Random(1).nextBytes(bytes);
        AtomicInteger commitCount = new AtomicInteger();
        try (S3Proxy proxy = new S3Proxy((line, server) -> {
                    String response = server.call();
                    boolean commits = line.matches("PUT [^?]*|POST .*uploadId=.*");
                    return commits && commitCount.incrementAndGet() == 1 ? "" : response;
                });
                ObjectStore store = Services.openStore(url, proxy.getEndpoint());
                ObjectStore direct = services.openStore(url)) {
            assertThat(store.createObject("a", output -> output.write(bytes)).size())
                    .isEqualTo(size);
            assertThat(commitCount).hasValueGreaterThan(1);
            assertThatThrownBy(() -> direct.createObject("a", output -> output.write(new byte[size])))
                    .isInstanceOf(ObjectConflictException.class);
            assertThat(direct.readObject("a").orElseThrow()).isEqualTo(bytes);
        }
    }

    @Test
    void writeStartsAgainAfterAConditionalRequestConflict() throws IOException {
        AtomicInteger putCount = new AtomicInteger();
        try (S3Proxy proxy = new S3Proxy((line, server) -> line.startsWith("PUT") && putCount.incrementAndGet() == 1
                        ? S3Proxy.formatResponse(409, "<Error><Code>ConditionalRequestConflict</Code></Error>")
                        : server.call());
                ObjectStore store = Services.openStore(url, proxy.getEndpoint())) {
            store.createObject("a", output -> output.write(7));
            assertThat(store.readObject("a").orElseThrow()).containsExactly(7);
        }
    }

    /** F60. */
    @ParameterizedTest
    @ValueSource(strings = {"<?xml", "<ListBucketResult", "<Contents>", "</ListBucketResult>"})
    void listingThatEndsEarlyIsAnError(String firstMissingText) throws IOException {
        try (S3Proxy proxy = new S3Proxy((line, server) -> {
                    String response = server.call();
                    String body = S3Proxy.getBody(response);
                    return line.contains("list-type")
                            ? S3Proxy.formatResponse(200, body.substring(0, body.indexOf(firstMissingText)))
                            : response;
                });
                ObjectStore store = Services.openStore(url, proxy.getEndpoint())) {
            store.createObject("a", output -> output.write(7));
            assertThatIOException()
                    .isThrownBy(() -> store.listObjects(""))
                    .withMessageStartingWith("cannot list " + url);
        }
    }

    @Test
    void objectThatEndsEarlyIsAnError() throws IOException {
        try (S3Proxy proxy = new S3Proxy((line, server) -> {
                    String response = server.call();
                    return line.startsWith("GET") ? response.substring(0, response.length() - 1) : response;
                });
                ObjectStore store = Services.openStore(url, proxy.getEndpoint())) {
            store.createObject("a", output -> output.write(new byte[100]));
            assertThatIOException()
                    .isThrownBy(() -> store.readObject("a"))
                    .withMessageStartingWith("cannot read " + url);
        }
    }

    @Test
    void listingHasAllPagesAndNoSiblingPrefix() throws IOException {
        List<String> keys =
                IntStream.range(0, 1100).mapToObj(index -> "a b+c/" + index).toList();
        try (ObjectStore store = services.openStore(url);
                ObjectStore sibling = services.openStore(url + "2")) {
            sibling.createObject("other", output -> {});
            ParallelTasks.processAll(keys, 8, key -> store.createObject(key, output -> {}));
            assertThat(store.listObjects("").keySet()).containsExactlyInAnyOrderElementsOf(keys);
        }
    }

    @Test
    void updateIsRepeatedAfterAConcurrentOne() throws IOException {
        try (ObjectStore store = services.openStore(url)) {
            store.createObject("a", output -> output.write('1'));
            store.updateObject("a", current -> {
                String text = new String(current.orElseThrow(), UTF_8);
                if (text.equals("1")) {
                    store.updateObject("a", unused -> Optional.of("12".getBytes(UTF_8)));
                }
                return Optional.of((text + "3").getBytes(UTF_8));
            });
            assertThat(store.readObject("a").orElseThrow()).asString(UTF_8).isEqualTo("123");
        }
    }
}
