package io.ruthven.fix;

/** Tags of FIX 4.2 and later, under their names in the specification. */
final class Tags {
    static final int ACCOUNT = 1;
    static final int AVG_PX = 6;
    static final int CHECK_SUM = 10;
    static final int CL_ORD_ID = 11;
    static final int CUM_QTY = 14;
    static final int CURRENCY = 15;
    static final int EXEC_ID = 17;
    static final int EXEC_REF_ID = 19;
    static final int EXEC_TRANS_TYPE = 20;
    static final int LAST_PX = 31;
    static final int LAST_QTY = 32;
    static final int MSG_TYPE = 35;
    static final int ORDER_ID = 37;
    static final int ORDER_QTY = 38;
    static final int ORD_STATUS = 39;
    static final int POSS_DUP_FLAG = 43;
    static final int SECURITY_ID = 48;
    static final int SENDER_COMP_ID = 49;
    static final int SENDING_TIME = 52;
    static final int SIDE = 54;
    static final int SYMBOL = 55;
    static final int TARGET_COMP_ID = 56;
    static final int TRANSACT_TIME = 60;
    static final int SETTL_TYPE = 63;
    static final int SETTL_DATE = 64;
    static final int TRADE_DATE = 75;
    static final int POSS_RESEND = 97;
    static final int ORIG_SENDING_TIME = 122;
    static final int EXEC_TYPE = 150;
    static final int LEAVES_QTY = 151;
    static final int SECURITY_TYPE = 167;
    static final int ORDER_QTY_2 = 192;
    static final int LAST_FORWARD_POINTS = 195;
    static final int MATURITY_MONTH_YEAR = 200;
    static final int STRIKE_PRICE = 202;
    static final int SECURITY_EXCHANGE = 207;
    static final int XML_DATA = 213;
    static final int COUPON_RATE = 223;
    static final int FACTOR = 228;
    static final int CONTRACT_MULTIPLIER = 231;
    static final int LEG_FACTOR = 253;
    static final int GROSS_TRADE_AMT = 381;
    static final int PRICE_TYPE = 423;
    static final int MULTI_LEG_REPORTING_TYPE = 442;
    static final int PARTY_ID = 448;
    static final int PARTY_ROLE = 452;
    static final int CFI_CODE = 461;
    static final int MATURITY_DATE = 541;
    static final int NO_LEGS = 555;
    static final int LEG_CURRENCY = 556;
    static final int LEG_SYMBOL = 600;
    static final int LEG_CONTRACT_MULTIPLIER = 614;
    static final int LEG_SIDE = 624;
    static final int LEG_LAST_PX = 637;
    static final int LEG_QTY = 687;
    static final int QTY_TYPE = 854;
    static final int ORIG_TRADE_DATE = 1125;
    static final int LEG_LAST_QTY = 1418;

    private Tags() {}
}
