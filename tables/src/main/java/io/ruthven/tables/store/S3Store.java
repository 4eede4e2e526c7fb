package io.ruthven.tables.store;

import io.ruthven.client.file.OutputFile.ContentWriter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The objects under one S3 URL. Every write is conditional, and contents pass through a temporary file. */
public final class S3Store implements ObjectStore {
    private static final int MAX_UPDATE_COUNT = 20;

    private final S3Url url;
    private final S3Settings settings;
    private final S3Client client;

    /** The contents and the ETag of an object. */
    record Version(Contents contents, String tag) {}

    private S3Store(S3Url url, S3Settings settings, S3Client client) {
        this.url = url;
        this.settings = settings;
        this.client = client;
    }

    public static S3Store open(S3Url url, S3Settings settings) throws IOException {
        try {
            return new S3Store(url, settings, S3Clients.createClient(settings));
        } catch (SdkException e) {
            throw S3Clients.describeFailure("open " + url, settings, e);
        }
    }

    @Override
    public String describeKey(String key) {
        return url + key;
    }

    @Override
    public Optional<byte[]> readObject(String key) throws IOException {
        return fetchObject(key).map(ResponseBytes::asByteArrayUnsafe);
    }

    @Override
    public Contents createObject(String key, ContentWriter writer) throws IOException {
        return writeObject(key, writer, null);
    }

    @Override
    public void updateObject(String key, Update update) throws IOException {
        for (int count = 1; ; count++) {
            Optional<ResponseBytes<GetObjectResponse>> current = fetchObject(key);
            Optional<byte[]> contents = update.computeContents(current.map(ResponseBytes::asByteArrayUnsafe));
            if (contents.isEmpty()) {
                return;
            }
            try {
                writeObject(
                        key,
                        output -> output.write(contents.get()),
                        current.map(object -> object.response().eTag()).orElse(null));
                return;
            } catch (ObjectConflictException e) {
                if (count == MAX_UPDATE_COUNT) {
                    throw e;
                }
            }
        }
    }

    @Override
    public SortedMap<String, Long> listObjects(String prefix) throws IOException {
        SortedMap<String, Long> sizes = new TreeMap<>();
        ListObjectsV2Request.Builder request =
                ListObjectsV2Request.builder().bucket(url.bucket()).prefix(url.prefix() + prefix);
        try {
            while (true) {
                ListObjectsV2Response page = client.listObjectsV2(request.build());
                // The SDK parses a response that ends before its first byte as an empty last page.
                if (page.isTruncated() == null || (page.isTruncated() && page.nextContinuationToken() == null)) {
                    throw new IOException("cannot list " + describeKey(prefix) + ": the response is incomplete");
                }
                // Consoles create an empty object for each directory.
                page.contents().stream()
                        .filter(object -> !object.key().endsWith("/"))
                        .forEach(object ->
                                sizes.put(object.key().substring(url.prefix().length()), object.size()));
                if (!page.isTruncated()) {
                    return sizes;
                }
                request.continuationToken(page.nextContinuationToken());
            }
        } catch (SdkException e) {
            throw describeFailure("list", prefix, e);
        }
    }

    @Override
    public void deleteObject(String key) throws IOException {
        deleteObject(key, null);
    }

    @Override
    public boolean canRename() {
        return false;
    }

    @Override
    public void renamePrefix(String source, String target) {
        throw new UnsupportedOperationException("S3 cannot rename " + describeKey(source));
    }

    @Override
    public void close() {
        client.close();
    }

    /** Deletes the object if it has {@code expectedTag}, or in any case if that is null. */
    void deleteObject(String key, @Nullable String expectedTag) throws IOException {
        try {
            client.deleteObject(request ->
                    request.bucket(url.bucket()).key(url.prefix() + key).ifMatch(expectedTag));
        } catch (SdkException e) {
            // A conditional request fails if the SDK repeats it after a lost response.
            if (findMetadata("delete", key, e) != null) {
                throw describeFailure("delete", key, e);
            }
        }
    }

    /** Creates {@code file}. The files of a backup or an extract have checksums of their own. */
    Version downloadFile(String key, Path file) throws IOException {
        GetObjectResponse response;
        try {
            response = client.getObject(request -> request.bucket(url.bucket()).key(url.prefix() + key), file);
        } catch (SdkException e) {
            throw describeFailure("read", key, e);
        }
        Contents contents = Contents.ofFile(file);
        requireLength(key, contents.size(), response);
        return new Version(contents, response.eTag());
    }

    /** Replaces the object with {@code expectedTag}, or creates it if that is null. Accepts one with equal contents. */
    Version uploadFile(String key, Path file, Contents contents, @Nullable String expectedTag) throws IOException {
        S3Upload upload =
                new S3Upload(client, url.bucket(), url.prefix() + key, file, contents, expectedTag, settings.timeout());
        for (int attempt = 1; ; attempt++) {
            try {
                return new Version(contents, upload.sendFile());
            } catch (SdkException e) {
                // An attempt whose response was lost makes the next one fail. A server that refuses the condition early
                // may
                // also reset the connection during the body.
                HeadObjectResponse stored = findMetadata("write", key, e);
                if (stored != null && contents.sha256().equals(stored.metadata().get(S3Upload.SHA256_NAME))) {
                    return new Version(contents, stored.eTag());
                }
                if (stored == null ? expectedTag != null : !stored.eTag().equals(expectedTag)) {
                    throw new ObjectConflictException(describeKey(key));
                }
                // The SDK does not retry ConditionalRequestConflict, after which an upload must start again.
                boolean isConcurrent =
                        e instanceof S3Exception refusal && refusal.statusCode() == HttpURLConnection.HTTP_CONFLICT;
                if (!isConcurrent || attempt == S3Clients.ATTEMPT_COUNT) {
                    throw describeFailure("write", key, e);
                }
            }
        }
    }

    private Contents writeObject(String key, ContentWriter writer, @Nullable String expectedTag) throws IOException {
        Path file = Files.createTempFile("ruthven-upload-", ".tmp");
        try {
            Contents contents = Contents.writeFile(file, new BufferedOutputStream(Files.newOutputStream(file)), writer);
            return uploadFile(key, file, contents, expectedTag).contents();
        } finally {
            Files.delete(file);
        }
    }

    private Optional<ResponseBytes<GetObjectResponse>> fetchObject(String key) throws IOException {
        try {
            ResponseBytes<GetObjectResponse> object = client.getObjectAsBytes(
                    request -> request.bucket(url.bucket()).key(url.prefix() + key));
            requireLength(key, object.asByteArrayUnsafe().length, object.response());
            return Optional.of(object);
        } catch (NoSuchKeyException e) {
            return Optional.empty();
        } catch (SdkException e) {
            throw describeFailure("read", key, e);
        }
    }

    /** {@link HttpURLConnection} reports a connection that closes early as the end of the body. */
    private void requireLength(String key, long length, GetObjectResponse response) throws IOException {
        if (response.contentLength() != null && response.contentLength() != length) {
            throw new IOException("cannot read " + describeKey(key) + ": received " + length + " of "
                    + response.contentLength() + " bytes");
        }
    }

    /** Returns null if the object is absent. Reports the earlier {@code failure} if that is unknown. */
    private @Nullable HeadObjectResponse findMetadata(String verb, String key, SdkException failure)
            throws IOException {
        try {
            return client.headObject(request -> request.bucket(url.bucket()).key(url.prefix() + key));
        } catch (NoSuchKeyException e) {
            return null;
        } catch (SdkException e) {
            throw describeFailure(verb, key, failure);
        }
    }

    private IOException describeFailure(String verb, String key, SdkException failure) {
        return S3Clients.describeFailure(verb + " " + describeKey(key), settings, failure);
    }
}
