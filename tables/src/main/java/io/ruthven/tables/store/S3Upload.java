package io.ruthven.tables.store;

import io.ruthven.export.ParallelTasks;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * One conditional write of a file, with a checksum that the server verifies.
 *
 * @param key the whole key, with the URL's prefix
 * @param expectedTag the ETag of the object to replace, or null if there must be none
 */
record S3Upload(
        S3Client client,
        String bucket,
        String key,
        Path file,
        Contents contents,
        @Nullable String expectedTag,
        Duration timeout) {
    /** The user metadata that holds {@link Contents#sha256}. An ETag is no checksum with several parts or with KMS. */
    static final String SHA256_NAME = "sha256";

    private static final int MAX_SINGLE_BYTES = 16 << 20;
    private static final int MIN_PART_BYTES = 5 << 20;
    private static final int PARALLEL_PART_COUNT = 16;
    private static final int MAX_PART_COUNT = 10_000;
    private static final int MIN_BYTES_PER_SECOND = 256 << 10;

    /** Bounds the memory of all uploads together. */
    private static final Semaphore PART_PERMITS = new Semaphore(PARALLEL_PART_COUNT);

    /** Returns the new ETag. */
    String sendFile() throws IOException {
        if (contents.size() > MAX_SINGLE_BYTES) {
            return sendMultipart();
        }
        return client.putObject(
                        request -> request.bucket(bucket)
                                .key(key)
                                .metadata(Map.of(SHA256_NAME, contents.sha256()))
                                .checksumSHA256(Base64.getEncoder()
                                        .encodeToString(HexFormat.of().parseHex(contents.sha256())))
                                .ifMatch(expectedTag)
                                .ifNoneMatch(expectedTag == null ? "*" : null)
                                .overrideConfiguration(
                                        options -> options.apiCallAttemptTimeout(computeTimeout(contents.size()))),
                        RequestBody.fromFile(file))
                .eTag();
    }

    private String sendMultipart() throws IOException {
        String uploadId = client.createMultipartUpload(
                        request -> request.bucket(bucket).key(key).metadata(Map.of(SHA256_NAME, contents.sha256())))
                .uploadId();
        try {
            List<CompletedPart> parts = sendParts(uploadId);
            return client.completeMultipartUpload(request -> request.bucket(bucket)
                            .key(key)
                            .uploadId(uploadId)
                            .multipartUpload(upload -> upload.parts(parts))
                            .ifMatch(expectedTag)
                            .ifNoneMatch(expectedTag == null ? "*" : null))
                    .eTag();
        } catch (IOException | SdkException failure) {
            try {
                // This has no effect on an object whose completion has succeeded.
                client.abortMultipartUpload(
                        request -> request.bucket(bucket).key(key).uploadId(uploadId));
            } catch (SdkException e) {
                failure.addSuppressed(e);
            }
            throw failure;
        }
    }

    private List<CompletedPart> sendParts(String uploadId) throws IOException {
        int partBytes = Math.toIntExact(Math.max(MIN_PART_BYTES, contents.size() / MAX_PART_COUNT + 1));
        int partCount = (int) ((contents.size() - 1) / partBytes + 1);
        CompletedPart[] parts = new CompletedPart[partCount];
        ParallelTasks.processAll(IntStream.range(0, partCount).boxed().toList(), PARALLEL_PART_COUNT, index -> {
            PART_PERMITS.acquireUninterruptibly();
            try (InputStream input = Files.newInputStream(file)) {
                input.skipNBytes((long) index * partBytes);
                parts[index] = sendPart(uploadId, index + 1, input.readNBytes(partBytes));
            } finally {
                PART_PERMITS.release();
            }
        });
        return List.of(parts);
    }

    private CompletedPart sendPart(String uploadId, int number, byte[] bytes) {
        String tag = client.uploadPart(
                        request -> request.bucket(bucket)
                                .key(key)
                                .uploadId(uploadId)
                                .partNumber(number)
                                .contentMD5(Md5Utils.md5AsBase64(bytes))
                                .overrideConfiguration(
                                        options -> options.apiCallAttemptTimeout(computeTimeout(bytes.length))),
                        RequestBody.fromBytes(bytes))
                .eTag();
        return CompletedPart.builder().partNumber(number).eTag(tag).build();
    }

    /** A socket's timeout applies only to reads, so a server that stops reading needs this one. */
    private Duration computeTimeout(long byteCount) {
        return timeout.plusSeconds(byteCount / MIN_BYTES_PER_SECOND);
    }
}
