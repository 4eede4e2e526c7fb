package io.ruthven.tables.publish;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.ruthven.export.CutDescription;
import java.io.IOException;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Lists the files of a whole cut, or those that one worker has written. docs/tables.md describes the fields. */
record ParquetManifest(
        int formatVersion, @JsonUnwrapped CutDescription cut, boolean textDecimals, List<SliceFile> files) {
    static final int FORMAT_VERSION = 1;

    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .build();

    /** {@code path} is relative to the destination. */
    record SliceFile(int slice, String path, long rowCount, long size, String sha256) {}

    /** Data binding takes 0.3 s at its first use, which can overlap with the download. */
    static void preloadClasses() {
        MAPPER.writerFor(ParquetManifest.class);
        MAPPER.readerFor(ParquetManifest.class);
    }

    static ParquetManifest parseJson(String location, byte[] json) throws IOException {
        try {
            ParquetManifest manifest = MAPPER.readValue(json, ParquetManifest.class);
            if (manifest.formatVersion != FORMAT_VERSION) {
                throw new IOException(
                        location + " has format_version " + manifest.formatVersion + ", expected " + FORMAT_VERSION);
            }
            return manifest;
        } catch (JacksonException e) {
            throw new IOException(location + " is not the manifest of a published cut: " + e.getOriginalMessage(), e);
        }
    }

    byte[] toJson() {
        return MAPPER.writeValueAsBytes(this);
    }
}
