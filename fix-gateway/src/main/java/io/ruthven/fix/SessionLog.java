package io.ruthven.fix;

import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.Log;

/** Logs session events, without messages or secrets. */
final class SessionLog implements Log {
    private static final Logger LOG = LoggerFactory.getLogger(SessionLog.class);

    /** Events can quote a logon, whose RawData, Password and NewPassword are secret. */
    private static final Pattern SECRET_FIELD = Pattern.compile("(\\x01(?:96|554|925)=)[^\\x01]*");

    @Override
    public void onIncoming(String message) {}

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
