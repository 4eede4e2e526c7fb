package io.ruthven.http;

import java.util.Locale;
import java.util.regex.Pattern;

/** Removes the names of exception classes, which the JDK puts in the message of each wrapping exception. */
final class ErrorText {
    private static final Pattern CLASS_NAME =
            Pattern.compile("\\b(?:java|javax|sun|jdk|io)\\.(?:[a-z\\d]+\\.)+([A-Z]\\w*)(?:Exception|Error)\\b(: )?");

    private ErrorText() {}

    /** A class without a message becomes words, as in "closed channel". */
    static String omitClassNames(String message) {
        return CLASS_NAME
                .matcher(message)
                .replaceAll(match -> match.group(2) != null
                        ? ""
                        : match.group(1).replaceAll("(?<=[a-z])(?=[A-Z])", " ").toLowerCase(Locale.ROOT));
    }
}
