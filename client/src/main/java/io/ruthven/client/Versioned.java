package io.ruthven.client;

/** The answer to a query, which shows exactly the commands at or below the log position {@code position}. */
public record Versioned<T>(long position, T value) {}
