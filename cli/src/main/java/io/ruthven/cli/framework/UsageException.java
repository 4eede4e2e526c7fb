package io.ruthven.cli.framework;

/** Wrong usage or unreadable input. Ends the command with {@link ExitStatus#USAGE}. */
public final class UsageException extends RuntimeException {
    public UsageException(String message) {
        super(message);
    }

    /** Reports the message of {@code cause} as a usage error. */
    public UsageException(Exception cause) {
        super(cause.getMessage(), cause);
    }
}
