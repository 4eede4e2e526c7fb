package io.ruthven.eod;

import io.ruthven.client.Awaiter;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.file.OutputFile;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.MarksDate;
import io.ruthven.protocol.command.RetiredSplit;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.SummaryAppendix;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.UnlistedAction;
import io.ruthven.risk.scenario.SplitHistory;
import io.ruthven.risk.scenario.SplitMerger;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Saves the splits that precede a cut beside its file, so that an offline risk report can convert price histories. */
public final class SplitSidecar {
    private SplitSidecar() {}

    /** Falls back to {@link SplitHistory#inferFromCut} if the replicas are too old to list their splits. */
    public static SplitHistory fetchSplits(RuthvenClient client, Awaiter awaiter, Cut cut) {
        try {
            CompletableFuture<@Nullable LocalDate> marksDate = fetchMarksDate(client, cut);
            // In this order, because a split can move from each list to the next.
            List<UnlistedAction> unlisted =
                    awaiter.await(client.findUnlistedActions()).value();
            Map<Long, BookedAction<Split>> splits = new TreeMap<>();
            awaiter.await(client.listSplits()).value().forEach(split -> splits.put(split.position(), split));
            List<BookedAction<Split>> removedEarlier = new ArrayList<>();
            for (BookedAction<Split> split :
                    awaiter.await(client.listRemovedSplits()).value()) {
                if (split.lastPosition() > cut.getPosition()) {
                    splits.put(split.position(), split);
                } else {
                    removedEarlier.add(split);
                }
            }
            Map<Integer, String> retiredSymbols = findRetiredSymbols(removedEarlier, cut);
            for (BookedAction<Split> split : removedEarlier) {
                if (RetiredSplit.findSymbol(split.action())
                        .orElse("")
                        .equals(retiredSymbols.get(split.action().instrumentId()))) {
                    splits.put(split.position(), split);
                }
            }
            return new SplitHistory(
                            true,
                            splits.values().stream()
                                    .filter(booked -> booked.position() <= cut.getPosition())
                                    .map(SplitSidecar::toEntry)
                                    .toList(),
                            unlisted.stream()
                                    .filter(action -> action.position() <= cut.getPosition())
                                    .map(UnlistedAction::instrumentId)
                                    .collect(Collectors.toSet()),
                            retiredSymbols)
                    .forCut(cut)
                    .withMarksDate(awaiter.await(marksDate));
        } catch (CompletionException e) {
            if (RequestFailedException.fromCause(e).getCode() != ErrorCode.MALFORMED_REQUEST) {
                throw e;
            }
            return SplitHistory.inferFromCut(cut);
        }
    }

    /** Adds the splits after {@code position} that are not reversed, including those of retired instruments. */
    public static void fetchLaterSplits(RuthvenClient client, long position, SplitMerger merger) {
        List<BookedAction<Split>> splits =
                new ArrayList<>(client.listSplits().join().value());
        Set<Integer> reversedIds = new HashSet<>();
        for (BookedAction<Split> removed : client.listRemovedSplits().join().value()) {
            if (RetiredSplit.findSymbol(removed.action()).isPresent()) {
                splits.add(removed);
            } else if (removed.position() <= position && removed.lastPosition() > position) {
                reversedIds.add(removed.action().instrumentId());
            }
        }
        merger.addLaterSplits(
                splits.stream()
                        .filter(booked -> booked.position() > position)
                        .map(SplitSidecar::toEntry)
                        .toList(),
                reversedIds);
    }

    /** Completes with null if the cut has no marks, if the replicas no longer hold its version, or if they are too old to tell. */
    public static CompletableFuture<@Nullable LocalDate> fetchMarksDate(RuthvenClient client, Cut cut) {
        return client.query(Query.Table.SUMMARY)
                .thenApply(answer -> SummaryAppendix.decodeAnswer(answer.value()).marksDates().stream()
                        .filter(version ->
                                version.versionName().equals(cut.getHeader().marksVersion()))
                        .map(MarksDate::date)
                        .findFirst()
                        .orElse(null));
    }

    public static void saveSplits(RuthvenClient client, Cut cut, Path cutFile) throws IOException {
        saveSplits(fetchSplits(client, Awaiter.BLOCKING, cut), cut, cutFile);
    }

    /** Writes nothing if the splits are unknown. */
    public static void saveSplits(SplitHistory splits, Cut cut, Path cutFile) throws IOException {
        if (splits.isKnown()) {
            OutputFile.writeFile(SplitHistory.getSidecarFile(cutFile), output -> splits.writeSidecar(cut, output));
        }
    }

    private static SplitHistory.Entry toEntry(BookedAction<Split> booked) {
        Split split = booked.action();
        return new SplitHistory.Entry(
                split.instrumentId(), split.id().tradeDate(), split.numerator(), split.denominator());
    }

    /** Before state machine version 3, a retirement kept no symbol, and its splits cannot be told from reversed ones. */
    private static Map<Integer, String> findRetiredSymbols(List<BookedAction<Split>> removedSplits, Cut cut) {
        Map<Integer, String> symbols = new HashMap<>();
        for (BookedAction<Split> split : removedSplits) {
            symbols.merge(
                    split.action().instrumentId(),
                    RetiredSplit.findSymbol(split.action()).orElse(""),
                    (earlier, later) -> later.isEmpty() ? earlier : later);
        }
        if (!symbols.isEmpty()) {
            cut.decodeInstruments().forEach(instrument -> symbols.remove(instrument.id()));
        }
        return symbols;
    }
}
