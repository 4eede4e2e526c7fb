package io.ruthven.storage.file;

/** A file is missing, is too short, is unreadable or fails a checksum. A copy from another replica can repair it. */
public final class CorruptFileException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String fileName;

    public CorruptFileException(String fileName, String problem) {
        super("file " + fileName + " " + problem);
        this.fileName = fileName;
    }

    public String getFileName() {
        return fileName;
    }
}
