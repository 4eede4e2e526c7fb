package io.ruthven.fix;

/** Application tags of FIX 4.2 and 4.4, under their names in the specification. */
final class Tags {
    static final int ACCOUNT = 1;
    static final int EXEC_ID = 17;
    static final int EXEC_REF_ID = 19;
    static final int EXEC_TRANS_TYPE = 20;
    static final int LAST_PX = 31;
    static final int LAST_QTY = 32;
    static final int MSG_TYPE = 35;
    static final int SIDE = 54;
    static final int SYMBOL = 55;
    static final int TRANSACT_TIME = 60;
    static final int TRADE_DATE = 75;
    static final int EXEC_TYPE = 150;
    static final int MULTI_LEG_REPORTING_TYPE = 442;
    static final int NO_LEGS = 555;
    static final int LEG_SYMBOL = 600;
    static final int LEG_SIDE = 624;
    static final int LEG_LAST_PX = 637;
    static final int LEG_QTY = 687;

    private Tags() {}
}
