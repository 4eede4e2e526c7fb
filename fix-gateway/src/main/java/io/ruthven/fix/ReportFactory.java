package io.ruthven.fix;

import org.jspecify.annotations.Nullable;
import quickfix.Group;
import quickfix.Message;
import quickfix.MessageFactory;
import quickfix.MessageUtils;
import quickfix.field.MsgType;

/** Makes QuickFIX/J parse every application message into a {@link Report}. */
final class ReportFactory implements MessageFactory {
    @Override
    public Message create(String beginString, String messageType) {
        Message message = MessageUtils.isAdminMessage(messageType) ? new Message() : new Report();
        message.getHeader().setString(MsgType.FIELD, messageType);
        return message;
    }

    /** Returns null, which the interface specifies for a group without a generated class. */
    @Override
    public @Nullable Group create(String beginString, String messageType, int countTag) {
        return null;
    }
}
