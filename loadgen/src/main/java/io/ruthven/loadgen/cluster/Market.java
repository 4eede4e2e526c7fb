package io.ruthven.loadgen.cluster;

import io.ruthven.client.ReferenceDataLoader;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.load.AttributeLoader;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.cut.CutRoot;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** What the monitor needs beyond the main job: attributes, an end of day and marks that move. Not thread-safe. */
public final class Market {
    /** The number of values of the attribute {@code client}. */
    public static final int CLIENT_COUNT = 50_000;

    private static final List<String> ENTITIES =
            List.of("Hale London", "Hale New York", "Hale Singapore", "Hale Zurich");
    private static final List<String> SECTORS =
            List.of("Banks", "Energy", "Health", "Industry", "Materials", "Retail", "Technology", "Utilities");

    /** The standard deviation of a mark's relative change in one tick. */
    private static final double VOLATILITY = 0.0005;

    private final RuthvenClient client;
    private final Book book;
    private final SplittableRandom random;

    /** With {@link Book#PRICE_SCALE} decimals. */
    private final long[] marks;

    private long commandCount;

    public Market(RuthvenClient client, Book book, long seed) {
        this.client = client;
        this.book = book;
        random = new SplittableRandom(seed);
        marks = new long[book.getSize().instrumentCount()];
        Arrays.setAll(marks, book::getMark);
    }

    public void loadAttributes() {
        AttributeLoader accounts =
                new AttributeLoader(client, AttributeOwner.ACCOUNT, List.of("legal_entity", "client"));
        for (int index = 0; index < book.getSize().accountCount(); index++) {
            accounts.setAttributes(
                    book.getAccountId(index),
                    Map.of(
                            "legal_entity",
                            ENTITIES.get(random.nextInt(ENTITIES.size())),
                            "client",
                            "C" + index % CLIENT_COUNT));
        }
        accounts.finish();
        AttributeLoader instruments = new AttributeLoader(client, AttributeOwner.INSTRUMENT, List.of("sector"));
        for (int index = 0; index < marks.length; index++) {
            instruments.setAttributes(
                    book.getInstrumentId(index), Map.of("sector", SECTORS.get(random.nextInt(SECTORS.size()))));
        }
        instruments.finish();
    }

    /** Pins the cut from which the day's profit counts, without an extract. The date stays open. */
    public void pinEndOfDay() {
        requireApplied(client.submit(new PinEndOfDay(
                Book.TRADE_DATE, "market-close", "", CutRoot.FORMAT_VERSION, false, /* confirmed= */ true)));
    }

    /** Changes every mark, and returns the position of the new live version. */
    public long moveMarks() {
        Arrays.setAll(marks, index -> {
            double change = marks[index] * VOLATILITY * random.nextGaussian();
            return Math.max(1, marks[index] + (long) (change + Math.signum(change)));
        });
        return loadMarks();
    }

    /** Makes the marks of the main job live again, and returns their position. */
    public long restoreMarks() {
        Arrays.setAll(marks, book::getMark);
        return loadMarks();
    }

    /** Books {@code count} fills of the next trade date at the current marks, which no model checks. */
    public void bookFills(int count) {
        List<CompletableFuture<Result>> results = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            int row = book.sampleRow(random.nextLong());
            int instrument = book.getInstrumentIndex(row);
            results.add(client.submit(new Fill(
                    new FillId(Book.TRADE_DATE.plusDays(1), 1, "market-" + ++commandCount),
                    new Execution(
                            book.getAccountId(book.getAccountIndex(row)),
                            book.getInstrumentId(instrument),
                            BigDecimal.valueOf(random.nextBoolean() ? random.nextInt(1, 100) : -random.nextInt(1, 100)),
                            BigDecimal.valueOf(marks[instrument], Book.PRICE_SCALE),
                            0))));
        }
        results.forEach(Market::requireApplied);
    }

    private long loadMarks() {
        List<Mark> version = IntStream.range(0, marks.length)
                .mapToObj(index ->
                        new Mark(book.getInstrumentId(index), BigDecimal.valueOf(marks[index], Book.PRICE_SCALE)))
                .toList();
        return requireApplied(
                ReferenceDataLoader.loadMarks(client, MarksVersion.of("tick-" + ++commandCount, version, List.of())));
    }

    private static long requireApplied(CompletableFuture<Result> call) {
        Result result = call.join();
        if (!result.isSuccess()) {
            throw new VerificationException("a command of the market has the result " + result);
        }
        return result.position();
    }
}
