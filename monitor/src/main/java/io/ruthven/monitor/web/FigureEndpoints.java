package io.ruthven.monitor.web;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.ruthven.monitor.BookSummary;
import io.ruthven.monitor.Monitor;
import io.ruthven.monitor.Monitor.Answer;
import io.ruthven.monitor.MonitorState;
import io.ruthven.monitor.MonitorStatus;
import io.ruthven.monitor.book.Field;
import io.ruthven.monitor.book.Figures;
import io.ruthven.monitor.book.GroupScan;
import io.ruthven.monitor.book.Valuation;
import io.ruthven.monitor.limit.Limit;
import io.ruthven.monitor.limit.LimitReading;
import io.ruthven.monitor.limit.LimitStatus;
import io.ruthven.protocol.cut.InvalidSelectionException;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads groups, limits and rows from the book. Sorting and formatting run on the request's thread. */
record FigureEndpoints(Monitor monitor) {
    private static final int DEFAULT_COUNT = 100;
    private static final int MAX_COUNT = 100_000;
    private static final int MAX_SAMPLE_COUNT = 720;

    private static final Map<String, Function<Figures, @Nullable BigDecimal>> AMOUNTS = Map.of(
            "gross_exposure", Figures::grossExposure,
            "net_exposure", Figures::netExposure,
            "profit", Figures::profit,
            "profit_since_eod", Figures::profitSinceEod);

    private static final Map<String, LimitStatus> STATUSES = EnumSet.range(LimitStatus.OK, LimitStatus.BREACH).stream()
            .collect(Collectors.toMap(LimitStatus::toString, status -> status));

    /** What every answer states about its figures. */
    record Origin(
            MonitorState state,
            @Nullable String detail,
            long lagMs,
            long position,
            String marksVersion,
            String currency) {}

    private record GroupBody(
            Map<String, String> key, @JsonUnwrapped Figures figures) {}

    private record GroupsBody(@JsonUnwrapped Origin origin, Figures total, int groupCount, List<GroupBody> groups) {}

    record LimitsBody(@JsonUnwrapped Origin origin, Map<LimitStatus, Integer> limitCounts, List<LimitBody> limits) {}

    private record RowsBody(@JsonUnwrapped Origin origin, int accountId, int rowCount, List<Valuation.Row> rows) {}

    /** Sorts by descending absolute amount, after the groups that have none. */
    Object getFigures(Parameters parameters) throws InterruptedException {
        Map<String, Set<String>> conditions = new HashMap<>();
        for (String condition : parameters.listValues("where")) {
            String[] parts = condition.split("=", 2);
            if (parts.length < 2) {
                throw new InvalidSelectionException("parameter where must be NAME=VALUE, not '" + condition + "'");
            }
            conditions
                    .computeIfAbsent(Field.normalizeName(parts[0]), name -> new HashSet<>())
                    .add(parts[1]);
        }
        var amount = parameters.getChoice("sort", parameters.getText("sort", "gross_exposure"), AMOUNTS);
        long count = parameters.getNumber("count", DEFAULT_COUNT, MAX_COUNT);
        GroupScan.Request request = new GroupScan.Request(parameters.listValues("group_by"), conditions);
        Answer<GroupScan.Result> answer = monitor.readBook(request, follower -> follower.scanGroups(request));
        List<GroupBody> groups = answer.value().groups().stream()
                .map(group -> new GroupBody(group.key(), group.computeFigures()))
                .sorted(FigureEndpoints.<GroupBody>orderByMagnitude(group -> amount.apply(group.figures()))
                        .thenComparing(group -> group.key().values().toString()))
                .limit(count)
                .toList();
        return new GroupsBody(
                describeOrigin(answer),
                answer.value().total().computeFigures(),
                answer.value().groups().size(),
                groups);
    }

    Object getLimits(Parameters parameters) throws InterruptedException {
        Set<LimitStatus> statuses = parameters.listValues("status").stream()
                .map(name -> parameters.getChoice("status", name, STATUSES))
                .collect(Collectors.toSet());
        String search = Field.foldCase(parameters.getText("search", ""));
        int count = (int) parameters.getNumber("count", DEFAULT_COUNT, MAX_COUNT);
        BiPredicate<Limit, LimitStatus> filter = (limit, status) ->
                (statuses.isEmpty() || statuses.contains(status)) && (search.isEmpty() || containsText(limit, search));
        Answer<List<LimitReading>> answer = monitor.readBook(
                List.of("limits", statuses, search, count),
                follower -> follower.getLimits().readLimits(filter, count));
        return describeLimits(answer, answer.value());
    }

    Object getRows(Parameters parameters) throws InterruptedException {
        int accountId = parameters.getId("account_id");
        long count = parameters.getNumber("count", MAX_COUNT, Integer.MAX_VALUE);
        Answer<List<Valuation.Row>> answer = monitor.readBook(List.of("rows", accountId), follower -> {
            List<Valuation.Row> rows = follower.valueRows(accountId);
            if (rows == null) {
                throw new RequestFailedException(ErrorCode.NOT_FOUND, "account " + accountId + " is not defined");
            }
            return rows;
        });
        List<Valuation.Row> rows = answer.value().stream()
                .sorted(orderByMagnitude(Valuation.Row::netExposure))
                .limit(count)
                .toList();
        return new RowsBody(describeOrigin(answer), accountId, answer.value().size(), rows);
    }

    Object getProfitHistory() {
        return Map.of("samples", monitor.getProfitHistory().listSamples(MAX_SAMPLE_COUNT));
    }

    LimitsBody describeLimits(Answer<?> answer, List<LimitReading> readings) {
        return new LimitsBody(
                describeOrigin(answer),
                answer.summary().limitCounts(),
                readings.stream().map(LimitBody::of).toList());
    }

    private Origin describeOrigin(Answer<?> answer) {
        MonitorStatus status = monitor.getStatus(answer);
        BookSummary summary = answer.summary();
        return new Origin(
                status.state(),
                status.detail(),
                status.lagMs(),
                summary.position(),
                summary.marksVersion(),
                summary.currency());
    }

    private static boolean containsText(Limit limit, String text) {
        return Field.foldCase(limit.key()).contains(text)
                || Field.foldCase(limit.name()).contains(text)
                || Field.foldCase(limit.symbol()).contains(text)
                || limit.scope().equals(text);
    }

    private static <T> Comparator<T> orderByMagnitude(Function<T, @Nullable BigDecimal> amount) {
        return (first, second) -> {
            BigDecimal firstAmount = amount.apply(first);
            BigDecimal secondAmount = amount.apply(second);
            return firstAmount == null || secondAmount == null
                    ? Boolean.compare(firstAmount != null, secondAmount != null)
                    : secondAmount.abs().compareTo(firstAmount.abs());
        };
    }
}
