package io.ruthven.risk.scenario;

import java.util.Collection;
import java.util.stream.Collectors;

/** A mark, price history or exchange rate that a report needs is missing or unusable. */
public final class MissingDataException extends RuntimeException {
    private static final int MAX_LISTED_CAUSES = 50;

    public MissingDataException(String message) {
        super(message, null, false, false);
    }

    /** Lists the first {@code causes} after {@code summary} and counts the rest. */
    public MissingDataException(String summary, Collection<String> causes) {
        this(summary + ": " + causes.stream().limit(MAX_LISTED_CAUSES).collect(Collectors.joining("; "))
                + (causes.size() > MAX_LISTED_CAUSES ? "; and " + (causes.size() - MAX_LISTED_CAUSES) + " more" : ""));
    }
}
