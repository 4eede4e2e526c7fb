package io.ruthven.storage.sealed;

/** Identifies the contents of a sealed file. {@code size} is in bytes and includes the footer block. */
public record SealedFileInfo(String name, long size, long checksum) {}
