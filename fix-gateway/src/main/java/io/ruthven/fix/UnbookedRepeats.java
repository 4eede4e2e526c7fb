package io.ruthven.fix;

import io.ruthven.protocol.command.AliasCheck;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The session's fills that are unbooked because their ExecID is booked with another Side code. A cluster below state
 * machine version 3 does not record them, and would apply their amendments to the booked fill. Thread-safe.
 */
final class UnbookedRepeats {
    /** The order hashes of some of those fills. */
    record Index(Map<FillId, Set<Long>> ordersById) {
        /** Omits the fills that version 3 counts as copies of the booked one. */
        static Index fromReports(Stream<MappedReport> reports) {
            return new Index(reports.filter(report -> report.getStatedBooking() instanceof Fill
                            && report.aliasCheck() != null
                            && !report.aliasCheck().assumesSameOrder())
                    .collect(Collectors.groupingBy(
                            report -> report.getStatedBooking().id(),
                            Collectors.mapping(
                                    report -> Objects.requireNonNull(report.aliasCheck())
                                            .orderHash(),
                                    Collectors.toSet()))));
        }

        /** Returns a fill that {@code report} may amend instead of the original of {@code selected}, its candidate. */
        Optional<FillId> findOtherOriginal(MappedReport report, Command selected) {
            AliasCheck check = Objects.requireNonNull(report.aliasCheck());
            FillId statedId = AliasCheck.getAliasedId(report.getStatedBooking());
            FillId selectedId =
                    AliasCheck.getAliasedId(MappedReport.listMembers(selected).get(0));
            return check.listAliases(selectedId).stream()
                    .filter(id -> ordersById.getOrDefault(id, Set.of()).stream()
                            .anyMatch(order -> id.equals(statedId)
                                    ? !check.contradictsOrder(order)
                                    : order != AliasCheck.UNKNOWN_ORDER && order == check.orderHash()))
                    .findFirst();
        }
    }

    private final ReportFiles files;
    private final Function<List<String>, List<MappedReport>> mapper;
    private final Map<Path, Index> indexesByFile = new HashMap<>();

    UnbookedRepeats(ReportFiles files, Function<List<String>, List<MappedReport>> mapper) {
        this.files = files;
        this.mapper = mapper;
    }

    /** Returns an index for each file of the store, and one for {@code unstoredReports}. */
    synchronized List<Index> loadIndexes(List<StoredReport> unstoredReports) {
        Set<Path> paths = Set.copyOf(files.listFiles());
        indexesByFile.keySet().retainAll(paths);
        paths.forEach(path -> indexesByFile.computeIfAbsent(path, file -> createIndex(ReportFiles.readFile(file))));
        return Stream.concat(indexesByFile.values().stream(), Stream.of(createIndex(unstoredReports)))
                .filter(index -> !index.ordersById().isEmpty())
                .toList();
    }

    private Index createIndex(List<StoredReport> reports) {
        List<String> messages = reports.stream()
                .filter(report -> report.reason().contains(Reason.AMBIGUOUS_ALIAS.getDescription()))
                .map(StoredReport::message)
                .toList();
        return Index.fromReports(mapper.apply(messages).stream());
    }
}
