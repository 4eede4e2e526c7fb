package io.ruthven.tables.store;

import java.io.IOException;
import java.time.Duration;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Configures the AWS SDK, and words its failures. */
final class S3Clients {
    static final int ATTEMPT_COUNT = 3;

    private S3Clients() {}

    static S3Client createClient(S3Settings settings) {
        Duration attemptTimeout = settings.timeout().dividedBy(ATTEMPT_COUNT).plusMillis(1);
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .connectionTimeout(attemptTimeout)
                        .socketTimeout(attemptTimeout))
                .overrideConfiguration(configuration ->
                        configuration.retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(ATTEMPT_COUNT)
                                .build()))
                // S3Store sends and checks its own checksums. Several other servers refuse the SDK's trailers.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false));
        if (settings.endpoint() != null) {
            // Another server has no host name per bucket, and its region is not that of an EC2 instance.
            builder.endpointOverride(settings.endpoint())
                    .forcePathStyle(true)
                    .region(new AwsRegionProviderChain(
                                    new SystemSettingsRegionProvider(),
                                    new AwsProfileRegionProvider(),
                                    () -> Region.US_EAST_1)
                            .getRegion());
        }
        return builder.build();
    }

    /** Has no cause, because an error response can repeat the request's session token. */
    static IOException describeFailure(String operation, S3Settings settings, SdkException failure) {
        String problem = String.valueOf(failure.getMessage());
        if (failure instanceof S3Exception refusal) {
            AwsErrorDetails details = refusal.awsErrorDetails();
            problem = "HTTP " + refusal.statusCode()
                    + (details.errorCode() == null ? "" : " " + details.errorCode() + ": " + details.errorMessage());
        } else if (problem.startsWith("Unable to load credentials")) {
            problem = "no credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE";
        } else if (problem.startsWith("Unable to load region")) {
            problem = "no region; set AWS_REGION";
        }
        return new IOException("cannot " + operation + (settings.endpoint() == null ? "" : " at " + settings.endpoint())
                + ": " + problem);
    }
}
