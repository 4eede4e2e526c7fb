package io.ruthven.client.file;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Parses the paths in options and settings. */
public final class LocalPaths {
    /** One slash suffices, because a caller's path library may have collapsed the second. */
    private static final Pattern URL_PREFIX = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]+:/");

    private LocalPaths() {}

    /** Throws {@link IllegalArgumentException} for a URL, which the file system would accept as a relative path. */
    public static Path parsePath(String text) {
        if (URL_PREFIX.matcher(text).lookingAt()) {
            throw new IllegalArgumentException("'" + text + "' is a URL, but a local path is required");
        }
        return Path.of(text);
    }
}
