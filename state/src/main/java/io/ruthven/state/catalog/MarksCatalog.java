package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CommitMarks;
import io.ruthven.protocol.command.MarksChunk;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.state.collection.PersistentMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Committed marks versions, and the chunks of versions that are still being loaded. */
public final class MarksCatalog {
    /** Beyond this count the least recently used upload is dropped, so abandoned uploads cannot accumulate. */
    private static final int MAX_UPLOAD_COUNT = 16;

    /** The commit outlives the contents, so that a name never denotes two sets of marks. */
    private record Version(
            CommitMarks commit, long position, @Nullable MarksVersion contents) {
        void encode(ByteWriter writer) {
            commit.encodeBody(writer);
            writer.writeVarLong(position).writeBoolean(contents != null);
            if (contents != null) {
                contents.encode(writer);
            }
        }

        static Version decode(ByteReader reader) {
            return new Version(
                    (CommitMarks) CommandType.COMMIT_MARKS.decodeBody(reader),
                    reader.readVarLong(),
                    reader.readBoolean() ? MarksVersion.decode(reader) : null);
        }
    }

    private record StagedChunk(int index, MarksVersion.Chunk chunk) {}

    private record Upload(String key, long lastPosition, PersistentMap<Integer, StagedChunk> chunks) {
        void encode(ByteWriter writer) {
            writer.writeString(key).writeVarLong(lastPosition);
            writer.writeList(
                    chunks.values(), (staged, output) -> staged.chunk().encode(output.writeInt(staged.index())));
        }

        static Upload decode(ByteReader reader) {
            Upload upload = new Upload(reader.readString(), reader.readVarLong(), new PersistentMap<>());
            for (int count = reader.readVarInt(reader.getRemaining()); count > 0; count--) {
                upload = upload.withChunk(reader.readInt(), MarksVersion.Chunk.decode(reader), upload.lastPosition());
            }
            return upload;
        }

        Upload withChunk(int index, MarksVersion.Chunk chunk, long position) {
            return new Upload(key, position, chunks.put(index, new StagedChunk(index, chunk)));
        }
    }

    private PersistentMap<String, Version> versions = new PersistentMap<>();
    private PersistentMap<String, Upload> uploads = new PersistentMap<>();
    private String latestName = "";

    /** Returns the version with this name, or the latest one for an empty name. */
    public @Nullable MarksVersion findVersion(String name) {
        Version version = versions.get(name.isEmpty() ? latestName : name);
        return version == null ? null : version.contents();
    }

    /** Returns the names of the loaded versions, the latest last. */
    public List<String> getVersionNames() {
        return versions.values().stream()
                .filter(version -> version.contents() != null)
                .sorted(Comparator.comparingLong(Version::position))
                .map(version -> version.commit().version())
                .toList();
    }

    public Result stageChunk(MarksChunk chunk, ReferenceCatalog reference, long position) {
        Version existing = versions.get(chunk.version());
        if (existing != null && !existing.commit().checksum().equals(chunk.checksum())) {
            return Result.ofConflict(existing.position());
        }
        if (existing != null && existing.contents() != null) {
            return Result.ofDuplicate(existing.position());
        }
        if (chunk.marks().stream().anyMatch(mark -> !reference.hasInstrument(mark.instrumentId()))) {
            return Result.ofRejected(Reason.UNKNOWN_INSTRUMENT);
        }
        String key = formatUploadKey(chunk.version(), chunk.checksum());
        uploads = uploads.put(
                key, getUpload(key).withChunk(chunk.chunkIndex(), MarksVersion.Chunk.of(chunk.marks()), position));
        if (uploads.size() > MAX_UPLOAD_COUNT) {
            Upload oldest = Collections.min(uploads.values(), Comparator.comparingLong(Upload::lastPosition));
            uploads = uploads.remove(oldest.key());
        }
        return Result.ofApplied(position);
    }

    public Result commitVersion(CommitMarks commit, long position) {
        Version existing = versions.get(commit.version());
        if (existing != null && !existing.commit().equals(commit)) {
            return Result.ofConflict(existing.position());
        }
        if (existing != null && existing.contents() != null) {
            return Result.ofDuplicate(existing.position());
        }
        Upload upload = getUpload(formatUploadKey(commit.version(), commit.checksum()));
        List<MarksVersion.Chunk> chunks =
                upload.chunks().values().stream().map(StagedChunk::chunk).toList();
        MarksVersion contents = MarksVersion.ofChunks(commit.version(), chunks, commit.exchangeRates());
        if (!contents.checksum().equals(commit.checksum())
                || contents.getMarkCount() != commit.markCount()
                || !areAscending(chunks)) {
            return Result.ofRejected(Reason.MARKS_INCOMPLETE);
        }
        uploads = uploads.remove(upload.key());
        putVersion(new Version(commit, position, contents));
        latestName = commit.version();
        return Result.ofApplied(position);
    }

    /** Frees the versions committed before {@code position}, except the latest. Each can be loaded again. */
    public void unloadVersionsBefore(long position) {
        for (Version version : versions.values()) {
            if (version.contents() != null
                    && version.position() < position
                    && !version.commit().version().equals(latestName)) {
                putVersion(new Version(version.commit(), version.position(), null));
            }
        }
    }

    MarksCatalog copy() {
        MarksCatalog copy = new MarksCatalog();
        copy.versions = versions;
        copy.uploads = uploads;
        copy.latestName = latestName;
        return copy;
    }

    void encode(ByteWriter writer) {
        writer.writeString(latestName).writeList(versions.values(), Version::encode);
        writer.writeList(uploads.values(), Upload::encode);
    }

    static MarksCatalog decode(ByteReader reader) {
        MarksCatalog catalog = new MarksCatalog();
        catalog.latestName = reader.readString();
        reader.readList(Version::decode).forEach(catalog::putVersion);
        for (Upload upload : reader.readList(Upload::decode)) {
            catalog.uploads = catalog.uploads.put(upload.key(), upload);
        }
        return catalog;
    }

    private void putVersion(Version version) {
        versions = versions.put(version.commit().version(), version);
    }

    private Upload getUpload(String key) {
        Upload upload = uploads.get(key);
        return upload == null ? new Upload(key, 0, new PersistentMap<>()) : upload;
    }

    private static String formatUploadKey(String version, String checksum) {
        return checksum + "/" + version;
    }

    private static boolean areAscending(List<MarksVersion.Chunk> chunks) {
        return IntStream.range(1, chunks.size())
                .allMatch(index -> chunks.get(index - 1).lastInstrumentId()
                        < chunks.get(index).firstInstrumentId());
    }
}
