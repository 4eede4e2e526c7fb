package io.ruthven.server.store;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileWriter;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Identifies the files of a version 1 checkpoint, which lists no checksums. A local list reveals a file that was
 * replaced, and the peers' listings reveal one that was wrong before it was listed. Owned by the recovery thread.
 */
final class Version1Checksums {
    private static final String NAME = "checksums/version-1";

    private final VerifiedDirectory directory;
    private final int majority;
    private final Map<String, SealedFileInfo> listedFiles = new TreeMap<>();

    Version1Checksums(VerifiedDirectory directory, int voterCount) {
        this.directory = directory;
        majority = voterCount / 2 + 1;
        loadList(directory.getDisk()).forEach(file -> listedFiles.put(file.name(), file));
    }

    /** Makes the directory refuse other contents for the listed files of {@code header}. */
    void expectFiles(CheckpointHeader header) {
        header.listHotNames().stream()
                .filter(name -> directory.findExpectedFile(name) == null)
                .map(listedFiles::get)
                .filter(Objects::nonNull)
                .forEach(directory::expectFile);
    }

    boolean hasUnlistedFiles(CheckpointHeader header) {
        return header.contents() == null && !listedFiles.keySet().containsAll(header.listHotNames());
    }

    /** Returns how many peers must agree on the contents of a file to override what this replica expects. */
    int getRequiredCopyCount(String name) {
        return listedFiles.containsKey(name) ? majority : 1;
    }

    /** Returns the majority's contents of each history file of which this replica has others. */
    List<SealedFileInfo> findMismatchedFiles(CheckpointHeader header, Offers offers) {
        return header.segments().stream()
                .map(segment -> offers.findFile(CheckpointHeader.formatName(segment), majority))
                .filter(Objects::nonNull)
                .filter(file -> !Objects.requireNonNullElse(directory.findExpectedFile(file.name()), file)
                        .equals(file))
                .toList();
    }

    /** Returns whether a majority has listed its files, and outvotes every peer that has other contents for one of these. */
    boolean isComparisonComplete(CheckpointHeader header, Offers offers) {
        List<FileListing> listings = offers.offers().stream()
                .map(Offers.Offer::listing)
                .filter(listing -> !listing.files().isEmpty())
                .toList();
        return listings.size() + 1 >= majority
                && header.segments().stream().map(CheckpointHeader::formatName).allMatch(name -> {
                    List<SealedFileInfo> copies = listings.stream()
                            .map(listing -> listing.files().get(name))
                            .filter(Objects::nonNull)
                            .toList();
                    int equalCount = Collections.frequency(copies, directory.findExpectedFile(name));
                    return equalCount == copies.size() || equalCount + 1 >= majority;
                });
    }

    /** Replaces the list with the files of {@code header}, or deletes it if the checkpoint has its own. */
    void saveList(CheckpointHeader header) {
        listedFiles.clear();
        if (header.contents() == null) {
            header.listHotNames().forEach(name -> listedFiles.put(name, directory.resolveExpectedFile(name)));
        }
        if (!listedFiles.isEmpty()) {
            ByteWriter list = new ByteWriter().writeList(listedFiles.values(), SealedFileInfo::encode);
            try (SealedFileWriter writer =
                    new SealedFileWriter(directory.getDisk(), DataDirectory.SCRATCH + "/version-1", IoPacer.UNPACED)) {
                writer.write(list.getArray(), 0, list.getLength());
                writer.seal(NAME);
            }
        } else if (directory.hasFile(NAME)) {
            directory.deleteFile(NAME);
        }
    }

    private static List<SealedFileInfo> loadList(DataDirectory disk) {
        try (SealedFile file = SealedFile.open(disk, NAME)) {
            return new ByteReader(file.openStream(IoPacer.UNPACED).readAllBytes()).readList(SealedFileInfo::decode);
        } catch (CorruptFileException | IOException e) {
            return List.of();
        }
    }
}
