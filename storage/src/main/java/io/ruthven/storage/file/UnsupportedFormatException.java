package io.ruthven.storage.file;

/** A file has valid checksums and a format version that this release cannot read. It is never repaired or deleted. */
public final class UnsupportedFormatException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnsupportedFormatException(String fileName, int version, int supportedVersion) {
        super("file " + fileName + " has format version " + version + "; this release reads versions up to "
                + supportedVersion);
    }
}
