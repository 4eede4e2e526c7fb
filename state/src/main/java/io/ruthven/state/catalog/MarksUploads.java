package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CommitMarks;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksChunk;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.rows.collection.PersistentMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The chunks of marks versions that are not yet committed. Immutable. */
final class MarksUploads {
    static final MarksUploads EMPTY = new MarksUploads(new PersistentMap<>());

    /** Beyond this count the least recently used upload is dropped, so abandoned uploads cannot accumulate. */
    private static final int MAX_UPLOAD_COUNT = 16;

    private record StagedChunk(int index, MarksVersion.Chunk chunk) {}

    private record Upload(String key, long lastPosition, long markCount, PersistentMap<Integer, StagedChunk> chunks) {
        void encode(ByteWriter writer) {
            writer.writeString(key).writeVarLong(lastPosition);
            writer.writeList(
                    chunks.values(), (staged, output) -> staged.chunk().encode(output.writeInt(staged.index())));
        }

        static Upload decode(ByteReader reader) {
            Upload upload = new Upload(reader.readString(), reader.readVarLong(), 0, new PersistentMap<>());
            for (int count = reader.readVarInt(reader.getRemaining()); count > 0; count--) {
                upload = upload.withChunk(reader.readInt(), MarksVersion.Chunk.decode(reader), upload.lastPosition());
            }
            return upload;
        }

        Upload withChunk(int index, MarksVersion.Chunk chunk, long position) {
            return new Upload(
                    key,
                    position,
                    countMarksExcept(index) + chunk.markCount(),
                    chunks.put(index, new StagedChunk(index, chunk)));
        }

        long countMarksExcept(int index) {
            StagedChunk excluded = chunks.get(index);
            return markCount - (excluded == null ? 0 : excluded.chunk().markCount());
        }
    }

    private final PersistentMap<String, Upload> uploads;

    private MarksUploads(PersistentMap<String, Upload> uploads) {
        this.uploads = uploads;
    }

    MarksUploads withChunk(MarksChunk chunk, long position) {
        Upload upload = getUpload(chunk.version(), chunk.checksum())
                .withChunk(chunk.chunkIndex(), MarksVersion.Chunk.of(chunk.marks()), position);
        PersistentMap<String, Upload> updated = uploads.put(upload.key(), upload);
        if (updated.size() > MAX_UPLOAD_COUNT) {
            updated = updated.remove(Collections.min(updated.values(), Comparator.comparingLong(Upload::lastPosition))
                    .key());
        }
        return new MarksUploads(updated);
    }

    /** Returns the number of marks that the upload of {@code chunk} would have with it. */
    long countMarksWith(MarksChunk chunk) {
        return getUpload(chunk.version(), chunk.checksum()).countMarksExcept(chunk.chunkIndex())
                + chunk.marks().size();
    }

    MarksUploads withoutUpload(String version, String checksum) {
        return new MarksUploads(uploads.remove(getUpload(version, checksum).key()));
    }

    /** Returns the marks of an upload, which may be incomplete or absent. */
    List<Mark> listMarks(String version, String checksum) {
        return getUpload(version, checksum).chunks().values().stream()
                .flatMap(staged -> staged.chunk().decodeMarks().stream())
                .toList();
    }

    MarksUploads withoutUploadsBefore(long position) {
        return of(uploads.values().stream()
                .filter(upload -> upload.lastPosition() >= position)
                .toList());
    }

    /** Returns the staged marks, or null if they are not those that {@code commit} describes. */
    @Nullable
    MarksVersion assembleVersion(CommitMarks commit) {
        List<MarksVersion.Chunk> chunks = getUpload(commit.version(), commit.checksum()).chunks().values().stream()
                .map(StagedChunk::chunk)
                .toList();
        MarksVersion contents = MarksVersion.ofChunks(commit.version(), chunks, commit.exchangeRates());
        return contents.checksum().equals(commit.checksum())
                        && contents.getMarkCount() == commit.markCount()
                        && areAscending(chunks)
                ? contents
                : null;
    }

    void encode(ByteWriter writer) {
        writer.writeList(uploads.values(), Upload::encode);
    }

    static MarksUploads decode(ByteReader reader) {
        return of(reader.readList(Upload::decode));
    }

    private static MarksUploads of(List<Upload> uploads) {
        PersistentMap<String, Upload> uploadsByKey = new PersistentMap<>();
        for (Upload upload : uploads) {
            uploadsByKey = uploadsByKey.put(upload.key(), upload);
        }
        return new MarksUploads(uploadsByKey);
    }

    private Upload getUpload(String version, String checksum) {
        String key = checksum + "/" + version;
        Upload upload = uploads.get(key);
        return upload == null ? new Upload(key, 0, 0, new PersistentMap<>()) : upload;
    }

    private static boolean areAscending(List<MarksVersion.Chunk> chunks) {
        return IntStream.range(1, chunks.size())
                .allMatch(index -> chunks.get(index - 1).lastInstrumentId()
                        < chunks.get(index).firstInstrumentId());
    }
}
