package io.ruthven.tables.store;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code s3://BUCKET/PREFIX}. {@code prefix} is empty or ends in a slash, and is not percent-decoded. */
public record S3Url(String bucket, String prefix) {
    private static final String SCHEME = "s3://";
    private static final Pattern PATTERN =
            Pattern.compile(SCHEME + "([A-Za-z0-9][A-Za-z0-9._-]*)((?:/(?!\\.\\.?(?:/|$))[^/?]+)*)/?");

    public static boolean hasScheme(String text) {
        return text.startsWith(SCHEME);
    }

    /** Throws an {@link IllegalArgumentException} that omits {@code text}, which may hold a credential. */
    public static S3Url parse(String text) {
        Matcher matcher = PATTERN.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "expected s3://BUCKET/PREFIX, without credentials, a query, or empty, '.' or"
                            + " '..' segments; credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        }
        String path = matcher.group(2);
        return new S3Url(matcher.group(1), path.isEmpty() ? "" : path.substring(1) + "/");
    }

    @Override
    public String toString() {
        return SCHEME + bucket + "/" + prefix;
    }
}
