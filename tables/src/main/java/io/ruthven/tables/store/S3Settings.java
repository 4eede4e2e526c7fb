package io.ruthven.tables.store;

import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How to reach S3. Credentials and the region come from the AWS SDK's usual sources.
 *
 * @param endpoint null for AWS itself
 * @param timeout the longest wait without progress, which the attempts of one request share
 */
public record S3Settings(@Nullable URI endpoint, Duration timeout) {}
