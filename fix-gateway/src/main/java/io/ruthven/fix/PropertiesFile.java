package io.ruthven.fix;

import io.ruthven.client.file.OutputFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** A small map in the store, which is replaced atomically and durably. */
record PropertiesFile(Path path) {
    /** Returns an empty map if the file does not exist. */
    Map<String, String> readEntries() {
        Properties properties = new Properties();
        try (InputStream input = Files.newInputStream(path)) {
            properties.load(input);
        } catch (NoSuchFileException e) {
            return Map.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Map<String, String> entries = new TreeMap<>();
        properties.forEach((key, value) -> entries.put((String) key, (String) value));
        return entries;
    }

    void writeEntries(Map<String, String> entries) {
        Properties properties = new Properties();
        properties.putAll(entries);
        try {
            OutputFile.writeFile(path, output -> properties.store(output, null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
