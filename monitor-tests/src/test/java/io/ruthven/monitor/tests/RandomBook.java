package io.ruthven.monitor.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.Transfer;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Seeded bookings and reference data of every kind that changes a figure of the monitor. */
final class RandomBook {
    static final int MAX_INSTRUMENT_COUNT = 9;
    static final List<String> DESKS = List.of("rates", "macro", "");
    static final List<String> ENTITIES = List.of("Ltd", "Société", "");
    static final List<String> SECTORS = List.of("Energy", "ENERGY", "Banks", "");

    private static final List<String> CURRENCIES = List.of("USD", "EUR", "JPY");

    final Map<Integer, String> entitiesByAccountId = new HashMap<>();
    final Set<Class<?>> appliedTypes = ConcurrentHashMap.newKeySet();
    LocalDate tradeDate = LocalDate.of(2026, 3, 2);

    private final RuthvenClient client;
    private final Random random;
    private final List<Fill> fills = new ArrayList<>();
    private int accountCount;
    private int instrumentCount;
    private int commandCount;
    private String marksVersion = "";
    private CompletableFuture<Result> lastResult;

    RandomBook(RuthvenClient client, long seed) {
        this.client = client;
        random = new Random(seed);
        IntStream.range(0, 10).forEach(index -> defineAccount());
        IntStream.range(0, 6).forEach(index -> defineInstrument());
        loadMarks(false);
        waitForResults();
    }

    /** Returns without waiting for the results. */
    void submitCommands(int count) {
        for (int index = 0; index < count; index++) {
            switch (random.nextInt(40)) {
                case 0, 1, 2 -> amendFill();
                case 3, 4 ->
                    submitCommand(new Transfer(
                            createBackOfficeId(),
                            1,
                            random.nextInt(2, accountCount + 1),
                            pickInstrument(),
                            pickQuantity(),
                            pickPrice(),
                            "test"));
                case 5 ->
                    submitCommand(new Adjustment(
                            createBackOfficeId(),
                            pickAccount(),
                            1,
                            BigDecimal.ZERO,
                            new BigDecimal("-98765432109876.5"),
                            "test"));
                case 6 -> setEntity(pickAccount(), pickValue(ENTITIES));
                case 7 -> setSector(pickInstrument(), pickValue(SECTORS));
                case 8 -> putAccount(pickAccount(), pickValue(DESKS));
                case 9 -> defineAccount();
                case 10, 11 -> loadMarks(random.nextBoolean());
                default -> submitFill();
            }
        }
    }

    /** Its mark follows with the next version. */
    void defineInstrument() {
        int id = ++instrumentCount;
        submitCommand(new PutInstrument(new Instrument(
                id, "S" + id, CURRENCIES.get(id % 3), new BigDecimal(id % 2 == 0 ? "2.5" : "1"), 9, id % 4)));
        setSector(id, SECTORS.get(id % SECTORS.size()));
        submitCommand(new Fill(createFillId(), new Execution(1, id, BigDecimal.TEN, pickPrice(), 0)));
    }

    void loadMarks(boolean isPartial) {
        List<Mark> marks = IntStream.rangeClosed(1, instrumentCount)
                .filter(id -> !isPartial || random.nextBoolean())
                .mapToObj(id -> new Mark(id, pickPrice()))
                .toList();
        List<ExchangeRate> rates = List.of(
                new ExchangeRate("EUR", "USD", BigDecimal.valueOf(random.nextInt(10_000, 12_000), 4)),
                new ExchangeRate("JPY", "USD", BigDecimal.valueOf(random.nextInt(6_000_000, 7_000_000), 9)));
        String version = "marks-" + ++commandCount;
        // Some versions are older than the live one, and change no figure.
        boolean isOld = isPartial && random.nextInt(3) == 0;
        OffsetDateTime asOf = tradeDate.atStartOfDay().atOffset(ZoneOffset.UTC).plusSeconds(isOld ? 0 : commandCount);
        MarksVersion.of(version, marks, rates)
                .toCommands(isPartial ? marksVersion : "", asOf)
                .forEach(this::submitCommand);
        marksVersion = isOld ? marksVersion : version;
    }

    /** Its ex-date is the next trade date, so it divides the current marks. */
    FillId splitInstrument(int instrumentId, int numerator) {
        FillId id = FillId.ofBackOffice(tradeDate.plusDays(1), "split-" + ++commandCount);
        applyCommand(new Split(id, instrumentId, numerator, 1, "test"));
        return id;
    }

    /** The end of day that closes its date retires it, and moves its cash to a generated instrument. */
    void expireLastInstrument() {
        applyCommand(new Expiry(createBackOfficeId(), instrumentCount--, pickPrice(), null, "test"));
    }

    void reverseBooking(FillId originalId) {
        applyCommand(new Reversal(
                FillId.ofBackOffice(originalId.tradeDate(), "reversal-" + ++commandCount), originalId, "test"));
    }

    /** Gives a new account an opening position. */
    FillId bookOpening() {
        defineAccount();
        FillId id = createBackOfficeId();
        applyCommand(new OpeningPosition(id, accountCount, 3, pickQuantity(), new BigDecimal("-1234.5"), "test"));
        return id;
    }

    void startNextDate() {
        tradeDate = tradeDate.plusDays(1);
        fills.clear();
    }

    /** Returns the position of the last command. */
    long waitForResults() {
        lastResult.join();
        return client.getHighestPosition();
    }

    private void applyCommand(Command command) {
        submitCommand(command);
        assertThat(lastResult.join().status())
                .as("%s: %s", command, lastResult.join())
                .isEqualTo(Status.APPLIED);
    }

    private void submitCommand(Command command) {
        lastResult = client.submit(command).thenApply(result -> {
            if (result.status() == Status.APPLIED) {
                appliedTypes.add(command.getClass());
            }
            return result;
        });
    }

    private void submitFill() {
        Fill fill = new Fill(createFillId(), createExecution());
        fills.add(fill);
        submitCommand(fill);
    }

    private void amendFill() {
        if (!fills.isEmpty()) {
            Fill original = fills.remove(random.nextInt(fills.size()));
            Execution terms = original.execution();
            submitCommand(
                    random.nextBoolean()
                            ? new Cancel(createFillId(), original.id())
                            : new Correction(
                                    createFillId(),
                                    original.id(),
                                    new Execution(
                                            pickAccount(), terms.instrumentId(), pickQuantity(), pickPrice(), 0)));
        }
    }

    private void defineAccount() {
        int id = ++accountCount;
        putAccount(id, DESKS.get(id % DESKS.size()));
        setEntity(id, ENTITIES.get(id / 2 % ENTITIES.size()));
    }

    private void putAccount(int id, String desk) {
        submitCommand(new PutAccount(new Account(id, "account-" + id, desk)));
    }

    private void setEntity(int accountId, String entity) {
        entitiesByAccountId.put(accountId, entity);
        submitCommand(SetAttributes.of(AttributeOwner.ACCOUNT, accountId, Map.of("legal_entity", entity)));
    }

    private void setSector(int instrumentId, String sector) {
        submitCommand(SetAttributes.of(AttributeOwner.INSTRUMENT, instrumentId, Map.of("sector", sector)));
    }

    private Execution createExecution() {
        return new Execution(pickAccount(), pickInstrument(), pickQuantity(), pickPrice(), 0);
    }

    private FillId createFillId() {
        return new FillId(tradeDate, 1, "fill-" + ++commandCount);
    }

    private FillId createBackOfficeId() {
        return FillId.ofBackOffice(tradeDate, "booking-" + ++commandCount);
    }

    private int pickAccount() {
        return random.nextInt(1, accountCount + 1);
    }

    private int pickInstrument() {
        return random.nextInt(1, instrumentCount + 1);
    }

    private BigDecimal pickQuantity() {
        return BigDecimal.valueOf(2L * random.nextInt(-50, 50) + 1);
    }

    private BigDecimal pickPrice() {
        return BigDecimal.valueOf(random.nextInt(90_000, 110_000), 3);
    }

    private String pickValue(List<String> values) {
        return values.get(random.nextInt(values.size()));
    }
}
