package io.ruthven.kafka;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TransactionAbortableException;

/** Classifies the exceptions of both clients. */
public final class Failures {
    private Failures() {}

    /** Converts a failure of Kafka or of the cluster. Rethrows any other, which is a defect. */
    public static ConnectorException convertFailure(RuntimeException failure, KafkaSettings settings) {
        List<Throwable> causes = Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .toList();
        for (Throwable cause : causes) {
            if (cause instanceof ConnectorException converted) {
                return converted;
            }
            if (cause instanceof RequestFailedException request) {
                return new ConnectorException(
                        "the Ruthven cluster: " + request.getCode().getLabel() + ": " + request.getMessage(),
                        request.getCode().isRetryable() || request.getCode() == ErrorCode.HISTORY_CONFLICT);
            }
        }
        if (!hasCause(causes, KafkaException.class)) {
            throw failure;
        }
        return convertKafkaFailure(causes, "Kafka at " + settings.getBootstrapServers() + ": ");
    }

    private static ConnectorException convertKafkaFailure(List<Throwable> causes, String prefix) {
        String details = causes.stream()
                .dropWhile(cause -> !(cause instanceof KafkaException))
                .map(cause -> Objects.requireNonNullElse(cause.getMessage(), cause.toString()))
                .distinct()
                .collect(Collectors.joining(": "));
        // Kafka's parser quotes the token at which it failed, which may be part of a password.
        if (details.contains("JAAS config")) {
            return new ConnectorException(
                    prefix + "sasl.jaas.config is missing or malformed; expected MODULE required NAME=\"VALUE\" ...;");
        }
        if (hasCause(causes, AuthenticationException.class)) {
            return new ConnectorException(prefix + "authentication failed; check --client-properties: " + details);
        }
        if (hasCause(causes, ProducerFencedException.class) || hasCause(causes, InvalidProducerEpochException.class)) {
            return new ConnectorException(prefix
                    + "this producer is fenced, because another process took over or transaction.timeout.ms passed");
        }
        if (hasCause(causes, TimeoutException.class)) {
            return new ConnectorException(
                    prefix + "no answer before the timeout; check the address and security.protocol: " + details, true);
        }
        return new ConnectorException(
                prefix + details,
                hasCause(causes, RetriableException.class) || hasCause(causes, TransactionAbortableException.class));
    }

    private static boolean hasCause(List<Throwable> causes, Class<? extends Throwable> type) {
        return causes.stream().anyMatch(type::isInstance);
    }
}
