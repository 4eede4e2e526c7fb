package io.ruthven.csv.booking;

import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Refuses an amendment that names its original by another kind of ID than the one that identifies the file's fills. */
final class OriginalIdCheck {
    /** The normalized headers of one kind of ID, and of the references to it. */
    private record IdKind(Set<String> idHeaders, Set<String> originalHeaders) {}

    private static final List<IdKind> KINDS = List.of(
            new IdKind(Set.of("execid", "executionid"), Set.of("execrefid")),
            new IdKind(Set.of("tradeid"), Set.of("originaltradeid", "origtradeid")));

    private OriginalIdCheck() {}

    static void checkOriginalIds(CsvInput input) {
        CsvField id = input.getField(FillParser.FILL_ID);
        CsvField original = input.getField(FillParser.ORIGINAL_FILL_ID);
        if (id.getIndex() < 0 || original.getIndex() < 0) {
            return;
        }
        KINDS.stream()
                .flatMap(kind -> findUnreadCounterpart(input, kind, id, original).stream())
                .findFirst()
                .ifPresent(header -> input.addRowCheck(() -> {
                    if (!original.isEmpty()) {
                        throw original.createError("this would be looked up in " + id.getQuotedHeader()
                                + ", which seems to hold another kind of ID, while " + header
                                + " is not read; select fill_id and original_fill_id with --column, or pass --ignore-column "
                                + header);
                    }
                }));
    }

    private static Optional<String> findUnreadCounterpart(CsvInput input, IdKind kind, CsvField id, CsvField original) {
        boolean matchesId = kind.idHeaders.contains(id.getNormalizedName());
        if (matchesId == kind.originalHeaders.contains(original.getNormalizedName())) {
            return Optional.empty();
        }
        return matchesId
                ? input.findDifferingColumn(original, kind.originalHeaders)
                : input.findDifferingColumn(id, kind.idHeaders);
    }
}
