package io.ruthven.cli.framework;

/** The exit status of the process. */
public enum ExitStatus {
    SUCCESS(0),
    /** The operation failed wholly or in part. */
    FAILURE(1),
    /** Wrong usage or unreadable input. */
    USAGE(2);

    private final int code;

    ExitStatus(int code) {
        this.code = code;
    }

    public static ExitStatus fromSuccess(boolean succeeded) {
        return succeeded ? SUCCESS : FAILURE;
    }

    public int getCode() {
        return code;
    }
}
