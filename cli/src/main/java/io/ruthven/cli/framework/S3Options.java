package io.ruthven.cli.framework;

import io.ruthven.tables.store.S3Settings;
import java.net.URI;
import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that takes an S3 URL; a picocli mixin. */
public final class S3Options {
    private static final Pattern ENDPOINT_PATTERN = Pattern.compile("https?://[\\w.:\\[\\]-]+(/[\\w./-]*)?");

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            defaultValue = "${env:AWS_ENDPOINT_URL_S3:-${env:AWS_ENDPOINT_URL}}",
            description = "The server of s3:// URLs (default: AWS_ENDPOINT_URL_S3, AWS_ENDPOINT_URL, or AWS).")
    private @Nullable String endpoint;

    public S3Settings createSettings(Duration timeout) {
        if (endpoint == null || endpoint.isEmpty()) {
            return new S3Settings(null, timeout);
        }
        if (!ENDPOINT_PATTERN.matcher(endpoint).matches()) {
            throw new UsageException(
                    "--s3-endpoint must be http://HOST:PORT or https://HOST:PORT, without credentials");
        }
        return new S3Settings(URI.create(endpoint), timeout);
    }
}
