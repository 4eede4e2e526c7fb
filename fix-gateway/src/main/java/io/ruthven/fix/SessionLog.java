package io.ruthven.fix;

import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.Log;
import quickfix.MessageUtils;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;

/**
 * Logs session events, and holds the text of each application message until it is delivered. QuickFIX/J consumes the
 * sequence number of a message that it rejects without showing it to the application, so only the log sees that text.
 */
final class SessionLog implements Log {
    private static final Logger LOG = LoggerFactory.getLogger(SessionLog.class);

    /** Events can quote a logon, whose RawData, Password and NewPassword are secret. */
    private static final Pattern SECRET_FIELD = Pattern.compile("(\\x01(?:96|554|925)=)[^\\x01]*");

    private final NavigableMap<Integer, String> undelivered = new ConcurrentSkipListMap<>();

    @Nullable
    String removeMessage(int sequenceNumber) {
        return undelivered.remove(sequenceNumber);
    }

    void removeMessagesThrough(int sequenceNumber) {
        undelivered.headMap(sequenceNumber, true).clear();
    }

    @Override
    public void onIncoming(String message) {
        String messageType = MessageUtils.getStringField(message, MsgType.FIELD);
        if (messageType != null && !MessageUtils.isAdminMessage(messageType)) {
            try {
                undelivered.put(Integer.valueOf(MessageUtils.getStringField(message, MsgSeqNum.FIELD)), message);
            } catch (NumberFormatException e) {
                onErrorEvent("message without a valid sequence number: " + message);
            }
        }
    }

    @Override
    public void onOutgoing(String message) {}

    @Override
    public void onEvent(String text) {
        LOG.info("{}", redactSecrets(text));
    }

    @Override
    public void onErrorEvent(String text) {
        LOG.warn("{}", redactSecrets(text));
    }

    @Override
    public void clear() {}

    private static String redactSecrets(String text) {
        return SECRET_FIELD.matcher(text).replaceAll("$1***").replace('\001', '|');
    }
}
