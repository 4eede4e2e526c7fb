package io.ruthven.protocol.cut;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.UnaryOperator;

/** Format 1: one manifest, and parts whose contents the header determines. It counts as one slice. */
final class ManifestBody implements CutBody {
    private final CutManifest manifest;
    private final List<CutPart> parts;
    private final CutHeader header;

    ManifestBody(CutManifest manifest, List<CutPart> parts) {
        this.manifest = manifest;
        this.parts = List.copyOf(parts);
        verifyChecksums(manifest, parts);
        header = CutHeader.decode(parts.get(CutHeader.PART_INDEX));
        if (header.position() != manifest.getPosition()
                || header.getEntryCount(CutSection.ROWS) != manifest.getRowCount()
                || header.getPartCount() != parts.size()) {
            throw new MalformedDataException("cut header and manifest differ in position, row count or part count");
        }
        for (CutSection section : CutSection.values()) {
            int firstPartIndex = header.getFirstPartIndex(section);
            int entryCount = header.getEntryCount(section);
            for (int index = 0; index < section.countParts(entryCount); index++) {
                section.readPrefix(
                        parts.get(firstPartIndex + index).openReader(), section.countEntries(index, entryCount));
            }
        }
    }

    private static void verifyChecksums(CutManifest manifest, List<CutPart> parts) {
        if (parts.size() != manifest.getPartCount()) {
            throw new MalformedDataException("cut has " + parts.size() + " parts, expected " + manifest.getPartCount());
        }
        for (int index = 0; index < parts.size(); index++) {
            if (!manifest.matchesPart(index, parts.get(index))) {
                throw new MalformedDataException("cut part " + index + " does not match its checksum");
            }
        }
    }

    CutManifest getManifest() {
        return manifest;
    }

    @Override
    public int getFormatVersion() {
        return CreateCut.FORMAT_VERSION;
    }

    @Override
    public CutHeader getHeader() {
        return header;
    }

    @Override
    public long getRowCount() {
        return manifest.getRowCount();
    }

    @Override
    public String getChecksum() {
        return manifest.getChecksum();
    }

    @Override
    public int getSliceCount() {
        return 1;
    }

    @Override
    public SliceRange getSlices() {
        return SliceRange.ofAll(1);
    }

    @Override
    public List<CutPart> listParts(PieceSection section, int slice) {
        CutSection counterpart = section.findCounterpart();
        if (counterpart == null) {
            return List.of();
        }
        int firstIndex = header.getFirstPartIndex(counterpart);
        return parts.subList(firstIndex, firstIndex + header.countParts(counterpart));
    }

    @Override
    public List<CutPart> listParts() {
        return parts;
    }

    @Override
    public CutBody selectSlices(SliceRange slices) {
        return this;
    }

    @Override
    public long getFileLength() {
        return manifest.getFileLength();
    }

    @Override
    public void writeTo(OutputStream output, UnaryOperator<CutPart> loader) throws IOException {
        output.write(manifest.getBytes());
        for (CutPart part : parts) {
            loader.apply(part).writeTo(output);
        }
    }
}
