package io.ruthven.cli.framework;

import io.ruthven.client.file.LocalPaths;
import io.ruthven.tables.store.S3Url;
import java.nio.file.Path;

/** A directory or an S3 URL. */
public sealed interface Location {
    record Local(Path directory) implements Location {
        @Override
        public String toString() {
            return directory.toString();
        }
    }

    record Remote(S3Url url) implements Location {
        @Override
        public String toString() {
            return url.toString();
        }
    }

    /** Throws {@link IllegalArgumentException} for any other URL. */
    static Location parse(String text) {
        return S3Url.hasScheme(text) ? new Remote(S3Url.parse(text)) : new Local(LocalPaths.parsePath(text));
    }
}
