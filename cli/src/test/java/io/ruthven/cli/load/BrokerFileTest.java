package io.ruthven.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.csv.CsvOptions;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files as brokers and spreadsheets write them either book what they mean or are refused. Lines are separated by " / ". */
class BrokerFileTest {
    private static final AtomicInteger NEXT_ACCOUNT_ID = new AtomicInteger(1);

    @TempDir
    static Path directory;

    private static ClusterFixture cluster;
    /** Also the source of this test's fills. */
    private final int accountId = NEXT_ACCOUNT_ID.incrementAndGet();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1));
        loadLines(
                        "instruments",
                        "instrument_id,symbol,multiplier,currency / 1,ACME,1,USD / 2,S,1,USD / 3,000002,1,CNY / 4,SAP,1,EUR / 41,BCPC,1,USD / 42,7203,1,JPY / 43,ACME.B,1,USD / 44,BTC-PERP,1,USD / 45,18999,1,HKD / 46,TpC,1,USD / 47,TPC,1,USD")
                .assertExitStatus(0);
        loadLines(
                        "accounts",
                        "account_id,name"
                                + IntStream.rangeClosed(1, 299)
                                        .mapToObj(id -> " / " + id + ",a" + id)
                                        .collect(Collectors.joining()))
                .assertExitStatus(0);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            fill_id,symbol,Trade Type,qty,price / a,ACME,buy,10,10 / b,ACME,sell,4,11 | | 1 6 -56
            Exec ID,Symbol,Action,Shares,T. Price / a,ACME,Sell to Close,4,$11.00 | | 1 -4 44
            fill_id,symbol,Way,Lots,price / a,ACME,S,4,1 | --column side=Way --column quantity=lots | 1 -4 4
            fill_id,symbol,qty / a,ACME,4 | --value side=sell --value price=1.5 | 1 -4 6
            fill_id,symbol,qty,price / a,acme,-4,1 / b,Acme,-4,1 | | 1 -8 8
            fill_id,symbol,Rating,qty,price / a,ACME,sell,4,1 | --ignore-column rating | 1 4 -4
            fill_id,symbol,qty,price / 7.0,ACME,1,1 / 7.1,ACME,1,1 | | 1 2 -2
            fill_id,instrument_id,qty,price / 7.0,000002,1,1 | --exact-ids | 2 1 -1
            fill_id,instrument_id,qty,price / a,000002,1,1 | --column symbol=instrument_id | 3 1 -1
            fill_id,instrument_id,symbol,qty,price / a,2,S,1,1 | | 2 1 -1
            fill_id,symbol,qty,_price,Price / a,ACME,-2,10.5,10.50 | | 1 -2 21
            position,fill_id,symbol,quantity,price,quantity_change,cash_change,continuation / 7,a,ACME,4,1,4,-4,false | | 1 4 -4
            Exec ID,Trade ID,symbol,qty,price,action,Exec Ref ID,Orig Trade ID / 1,2,ACME,-5,1,new,, / 3,4,ACME,-3,1,correct,1,2 | | 1 -3 3
            ExecID,TradeID,symbol,qty,price,action,OrigTradeID / 1,2,ACME,-5,1,new, / 3,4,ACME,-3,1,correct,2 | --column fill_id=TradeID | 1 -3 3
            """)
    void booksWhatTheFileMeans(String lines, String options, String expectedRows) {
        loadFills(lines, options).assertExitStatus(0);
        assertThat(readRows()).isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            fill_id,symbol,Way,qty,price / a,ACME,B,10,1 / b,ACME,S,4,1 | | 'Way':
            fill_id,symbol,Text,qty,price / a,ACME,You sold 4 ACME,4,1 | | 'Text':
            fill_id,symbol,Side Code,qty,price / a,ACME,2,4,1 | | 'Side Code':
            fill_id,symbol,Code,qty,price / a,ACME,1,4,1 / b,ACME,2,4,1 | | 'Code':
            fill_id,symbol,Way,qty,price / a,ACME,1,4,1 / b,ACME,-1,4,1 | | 'Way':
            fill_id,symbol,Code,qty,price / a,ACME,0,4,1 / b,ACME,1,4,1 | | 'Code':
            fill_id,symbol,Code,qty,price / a,ACME,2,4,1 / b,ACME,2,4E-0,1 | | 'Code':
            fill_id,symbol,ActionID,qty,price / a,ACME,1,4,1 / b,ACME,2,4,1 | | 'ActionID':
            fill_id,symbol,type_id,qty,price / a,ACME,5.0,4,1 / b,ACME,5.0,4,1 / Total,,10,8, | | 'type_id':
            fill_id,symbol,Side ID,qty,price / a,ACME,102,4,1 | | 'Side ID':
            fill_id,symbol,Tapahtuma,qty,price / a,ACME,Myynti,4,1 | | 'Tapahtuma':
            fill_id,symbol,qty,price,Net Amount / a,ACME,40,1,-40 / b,ACME,40,1,40 | | 'Net Amount':
            fill_id,symbol,Tag 54,qty,price / a,ACME,2,4,1 | | 'Tag 54':
            fill_id,symbol,Type,qty,price / a,ACME,S,4,1 | | 'Type':
            fill_id,symbol,side,Order,qty,price / a,ACME,Short,Buy,4,1 | | 'Order':
            fill_id,symbol,side,Effect,qty,price / a,ACME,Long,Close,4,1 | | 'Effect':
            fill_id,symbol,side,qty,price / a,ACME,-1,4,1 | | expected one of
            fill_id,symbol,qty,price,Unit / a,ACME,4,1,EUR | | 'Unit':
            fill_id,symbol,qty,price,ccy / a,SAP,4,1,usd | | the currency of SAP is EUR
            fill_id,symbol,qty,price,ccy / a,SAP,4,1,EUR / b,ACME,4,1,USD / c,SAP,4,1,EUR / d,SAP,4,1,USD | | line 5, field ccy
            fill_id,qty,price / a,4,1 | --value symbol=SAP --value currency=USD | the currency of SAP is EUR
            fill_id,symbol,qty,price / a,SAP,4,$1 | | the currency $
            fill_id,symbol,qty,price / a,ACME,$400,1 | | not an amount of money
            fill_id,symbol,qty,price,multiplier / a,ACME,4,1,100 | | the multiplier of ACME is 1
            fill_id,symbol,qty,price,Strike / a,ACME,4,1,150 | | 'Strike':
            fill_id,symbol,qty,price,Put/Call,Strike / a,7203,-4,1,Call,3000 | | 'Put/Call':
            fill_id,symbol,qty,price,Security Type,Expiry / a,ACME,-4,1,FUT,2027-03-19 | | 'Security Type':
            fill_id,symbol,qty,price,AssetClass / a,ACME,-4,1,OPT | | 'AssetClass':
            fill_id,symbol,qty,price,LevelOfDetail / a,ACME,-4,1,ORDER / b,ACME,-4,1,EXECUTION | | 'LevelOfDetail':
            fill_id,symbol,qty,price,MultiLegReportingType / a,ACME,-4,1,3 / b,ACME,-4,1,2 | | 'MultiLegReportingType':
            fill_id,symbol,qty,price,PriceType / a,ACME,-4,1,Yield | | 'PriceType':
            fill_id,symbol,qty,price,Symbol Suffix / a,ACME,-4,1,PRL | | 'Symbol Suffix':
            fill_id,symbol,qty,price,SymbolSfx / a,ACME,-4,1,E | | 'SymbolSfx':
            fill_id,instrument_id,symbol,qty,price / a,47,TpC,-4,1 | | which is instrument 46
            fill_id,symbol,qty,price,Fee / a,ACME,-4,1,0.3 / b,ACME,40,0.3 / c,ACME,4,1,0.3 | | '0.3' may belong to 'Fee'
            fill_id,symbol,qty,price,Fee,Venue / a,ACME,40,0.3,XNYS / b,ACME,-4,1,0.3,XNYS | | '0.3' may belong to 'Fee'
            fill_id,symbol,qty,price,Status / a,ACME,4,1,Cancelled | | 'Status':
            fill_id,symbol,qty,price,Filled Qty / a,ACME,4,1,3 | | contradicts qty 4
            fill_id,symbol,qty,price,note / a,ACME,1,500,49.25, | | '1,500' may be one number
            fill_id,symbol,qty,price / a,ACME,1,110'160 | | 32nds
            fill_id,symbol,qty,price / a,ACME,1,110-16+ | | 32nds
            fill_id,symbol,qty,price / 1001.0,ACME,1,1 / 1002.0,ACME,1,1 | | floating point
            fill_id,symbol,qty,price / 1.2345678901234568e+17,ACME,1,1 | | rounded this ID
            fill_id,instrument_id,qty,price / a,000002,1,1 | | ambiguous
            fill_id,instrument_id,symbol,qty,price / a,1,SAP,1,1 | | which is instrument 4
            fill_id,symbol,qty,price / a,ACME,1,1 | --value sdie=sell | sdie
            fill_id,symbol,qty,price / a,ACME,1,1 | --column side=Way | --column side=Way
            fill_id,symbol,qty,price / a,ACME,1,1 | --value price=2 | conflicts with the column
            fill_id,symbol,qty,_price,Price / a,ACME,-2,10.5,10.6 | | are both named
            fill_id,symbol,side,qty,price,Status / a,ACME,buy,4,1,Trade Cancelled | | 'Status':
            fill_id,symbol,side,qty,price,Note / a,ACME,buy,4,1,Trade 17 was busted | | 'Note':
            fill_id,symbol,side,qty,price,is_cancelled / a,ACME,buy,4,1,true | | 'is_cancelled':
            fill_id,symbol,side,qty,price,ExecType / a,ACME,buy,4,1,H | | 'ExecType':
            fill_id,symbol,Long/Short,Trade Type,qty,price / a,ACME,S,Buy,4,1 | | 'Trade Type':
            fill_id,symbol,side,Client Side,qty,price / a,ACME,Buy,S,4,1 | | 'Client Side':
            fill_id,symbol,Way,qty,price / a,ACME,Buy,-4,1 | | 'Way':
            fill_id,symbol,qty,price,Currency,Price Currency / a,SAP,-4,1,EUR,USD | | the currency of SAP is EUR
            fill_id,symbol,qty,price,Currency,Unit / a,SAP,-4,1,EUR,USD | | 'Unit':
            fill_id,symbol,side,qty,price,Executed Qty / a,ACME,buy,4,1,3 | | 'Executed Qty':
            fill_id,symbol,side,qty,price,Avg Fill Price / a,ACME,buy,4,1,2 | | 'Avg Fill Price':
            fill_id,symbol,side,qty,price,Remark / a,ACME,buy,4,1,TradeCancelled | | 'Remark':
            fill_id,symbol,side,qty,price,cancel_status / a,ACME,buy,4,1,Y | | 'cancel_status':
            fill_id,symbol,side,qty,price,150 / a,ACME,buy,4,1,H | | '150':
            fill_id,symbol,side,qty,price,ExecTransType(20) / a,ACME,buy,4,1,1 | | 'ExecTransType(20)':
            fill_id,symbol,side,qty,price,Status / a,ACME,buy,4,1,Storniert | | 'Status':
            fill_id,symbol,side,qty,price,Trade State / a,ACME,buy,4,1,X | | 'Trade State':
            fill_id,symbol,side,qty,price,LastQty(32) / a,ACME,buy,4,1,3 | | 'LastQty(32)':
            fill_id,symbol,side,qty,price,Filled Amount / a,ACME,buy,4,10,3 | | 'Filled Amount':
            fill_id,symbol,side,qty,price,CumQty / a,ACME,buy,4,1,3 | | 'CumQty':
            fill_id,symbol,qty,price,Note / a,ACME,4,1,Osto / b,ACME,4,1,Myynti | | 'Note':
            fill_id,symbol,side,qty,price / a,ACME,sell,-4,1 / b,ACME,sell,4,1 | | other sales
            fill_id,symbol,side,qty,price,Put/Call / a,ACME,buy,4,1,C | | 'Put/Call':
            fill_id,symbol,qty,price / 1.23457E11,ACME,1,1 | | rounded this ID
            fill_id,symbol,qty,price / NULL,ACME,1,1 / NULL,ACME,1,1 | | marks a missing value
            fill_id,symbol,qty,price / '-F7,ACME,1,1 | | --verbatim
            fill_id,symbol,Instrument,side,qty,price / a,ACME,Call,buy,1,1 | | 'Instrument':
            fill_id,symbol,qty,price,original_fill_id,exec_ref_id / a,ACME,-1,1,,b | | is read instead of this one
            fill_id,symbol,side,qty,price,action / a,ACME,sell,-4,1,new / b,ACME,sell,4,1, | | other sales
            fill_id,symbol,qty,price,action,Status / a,ACME,-1,1,new,Cancelled | | 'Status':
            fill_id,symbol,qty,price / ="0012",ACME,4,1 | | quotation marks would become part
            fill_id,symbol,qty,price,action,original_fill_id,Status / a,ACME,5,1,new,,Filled / b,ACME,-7,1,new,,Rejected / x,ACME,5,1,cancel,a,Cancelled | | 'Status':
            fill_id,symbol,qty,price,action,original_fill_id,Status / a,ACME,5,1,new,,Filled / b,ACME,-7,1,new,,Cancelled / x,ACME,5,1,cancel,a,Cancelled | | 'Status':
            fill_id,symbol,qty,price,action,original_fill_id,Status / a,ACME,-5,1,new,,Filled / x,ACME,-5,1,cancel,a,Cancel Rejected | | 'Status':
            fill_id,symbol,side,qty,price,action,original_fill_id / a,ACME,sell,-4,1,new, / b,ACME,sell,4,1,new, / x,ACME,,,,cancel,c | | other sales
            fill_id,symbol,qty,price,action,original_fill_id,Cancel Status / a,ACME,-5,1,new,, / x,ACME,-5,1,cancel,a,Denied | | 'Cancel Status':
            fill_id,symbol,qty,price,action,original_fill_id,Note / a,ACME,-5,1,new,, / x,ACME,-5,1,cancel,a,rejected by venue | | 'Note':
            fill_id,symbol,qty,price,action,original_fill_id,Status / a,ACME,-5,1,new,,Corrected / x,ACME,-3,1,correct,a,Busted | | 'Status':
            fill_id,symbol,qty,price,action,original_fill_id,ExecType / a,ACME,-5,1,new,,F / x,ACME,-3,1,correct,a,H | | 'ExecType':
            fill_id,symbol,qty,price,action,original_fill_id,ExecType / a,ACME,-5,1,new,,F / x,ACME,-5,1,cancel,a,G | | 'ExecType':
            fill_id,symbol,qty,price,action,original_fill_id,ExecTransType / a,ACME,-5,1,new,,0 / x,ACME,-5,1,cancel,a,2 | | 'ExecTransType':
            fill_id,symbol,qty,price,action,original_fill_id,ExecTransType / a,ACME,-5,1,new,,New / x,ACME,-5,1,cancel,a,Correct | | 'ExecTransType':
            fill_id,symbol,qty,price,action,original_fill_id,ExecTransType / a,ACME,-5,1,new,,0 / x,ACME,-3,1,correct,a,1 | | 'ExecTransType':
            fill_id,symbol,qty,price,action,original_fill_id,ExecType / a,ACME,-5,1,new,,Trade / x,ACME,-5,1,cancel,a,Trade Correct | | 'ExecType':
            Exec ID,Trade ID,symbol,qty,price,action,Orig Trade ID / 1,2,ACME,-5,1,new, / 2,3,ACME,4,1,new, / 3,4,ACME,-3,1,correct,2 | | two kinds of ID
            fill_id,Exec ID,symbol,qty,price,action,Exec Ref ID / 1,2,ACME,-5,1,new, / 3,4,ACME,-3,1,correct,2 | | two kinds of ID
            Trade ID,symbol,qty,price,action,Exec Ref ID,Orig Trade ID / 1,ACME,-5,1,new,, / 3,ACME,-3,1,correct,2,1 | | two kinds of ID
            fill_id,symbol,qty,price,action,original_fill_id,Original Date / a,ACME,-5,1,new,, / x,ACME,-3,1,correct,a,2026-03-01 | | 'Original Date':
            fill_id,symbol,qty,price,Orig Exec ID / a,ACME,-5,1, / x,ACME,-3,1,a | | 'Orig Exec ID':
            fill_id,symbol,quantity,Qty,Shares,price / a,ACME,-5,-5,-7,1 | | this contradicts quantity -5
            fill_id,instrument_id,symbol,ticker,qty,price / a,2,,ACME,-5,1 | | also names 'ACME'
            fill_id,symbol,qty,price / Undefined,ACME,1,1 | | marks a missing value
            fill_id,symbol,qty,price,Symbol Suffix / a,ACME,-4,1,+ | | 'Symbol Suffix': '+' (line 2)
            fill_id,symbol,qty,price,Security Type / a,ACME,-4,1,Equity Option | | 'Security Type':
            fill_id,symbol,qty,price,Fee, / a,ACME,1,3, / b,ACME,-4,1,3, | | '3' may belong to 'Fee'
            """)
    void refusesWhatItCouldMisread(String lines, String options, String expectedMessage) {
        assertThat(loadFills(lines, options).assertExitStatus(2).err()).contains(expectedMessage);
        assertThat(readRows()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            fill_id,symbol,Row,OrderID,Fees,qty,price / a,ACME,1,2,0,1,1 / b,ACME,2,31,1,1,1 | | 1 2 -2
            fill_id,symbol,Code,qty,price / a,ACME,0,4,1 / b,ACME,1,-1,1 | | 1 3 -3
            fill_id,symbol,Code,qty,price / a,ACME,2,1,1 / b,ACME,3,1,1 | --value side=buy | 1 2 -2
            fill_id,symbol,Way,qty,price / a,ACME,Buy,4,1 | | 1 4 -4
            fill_id,symbol,qty,price,LevelOfDetail,PriceType / a,ACME,-4,1,ORDER,Limit | | 1 -4 4
            fill_id,symbol,qty,price,MultiLegReportingType,PriceType / a,ACME,-4,1,1,2 / b,ACME,-4,1,3,2 | | 1 -8 8
            fill_id,symbol,qty,price,Symbol Suffix / a,ACME.B,-4,1,B / b,ACME.B,-4,1,N/A | | 43 -8 8
            fill_id,instrument_id,qty,price,Symbol Suffix / a,46,-4,1,PRC | | 46 -4 4
            fill_id,symbol,qty,price,Security Type,Expiry / a,BTC-PERP,-4,1,FUT, | | 44 -4 4
            fill_id,symbol,qty,price,Security Type,Order Expiry / a,ACME,-4,1,STK,2027-03-19 | | 1 -4 4
            fill_id,symbol,qty,price,Put/Call,Strike / a,18999,-4,1,Call,400 | | 45 -4 4
            fill_id,symbol,qty,price,Fee,Note / a,ACME,-4,1,0.3 / b,ACME,-4,1,0.3,late | | 1 -8 8
            fill_id,symbol,qty,price,Fee / a,ACME,-4,1,0.3 / b,ACME,-4,1, | | 1 -8 8
            fill_id,symbol,qty,price,Fee / a,ACME,-4,1,0.3 / b,ACME,-4,1 / c,ACME,-4,1 | | 1 -12 12
            fill_id,symbol,Way,qty,price / a,ACME,sell,-4,1 | | 1 -4 4
            fill_id,symbol,Venue,qty,price / a,ACME,S,1,1 / b,ACME,N,1,1 / c,ACME,Q,1,1 | | 1 3 -3
            fill_id,symbol,qty,price,Fee Currency / a,SAP,1'500,2 €,USD / Total,,1500,, | | 4 1500 -3000
            fill_id,symbol,qty,price,note / a,ACME,1,500,, / b,ACME,1,0.5,, | | 1 2 -500.5
            fill_id,symbol,side,qty,price,TIF,Cancelled,Contra Side / a,ACME,buy,4,1,Good Till Cancel,N,Sell | | 1 4 -4
            fill_id,symbol,side,qty,price,Status,deleted_at / a,ACME,buy,4,1,Not Cancelled,NaT | | 1 4 -4
            fill_id,symbol,side,qty,price,Security Name / a,ACME,buy,4,1,Correction Corp | | 1 4 -4
            fill_id,symbol,side,qty,price,OrdStatus,Trade Status / a,ACME,buy,4,1,1,PARTIALLY_FILLED | | 1 4 -4
            fill_id,symbol,side,qty,price,ExecType,ExecTransType,CumQty / a,ACME,buy,4,1,F,0,9 | | 1 4 -4
            fill_id,symbol,side,qty,price,Filled Amount / a,ACME,buy,4,0.5,2.00 | | 1 4 -2
            fill_id,symbol,qty,price,Note / a,ACME,1,1,checked / b,ACME,1,1, | | 1 2 -2
            fill_id,symbol,side,LastQty,LastPx,Avg Fill Price / a,ACME,buy,4,1,1.5 | | 1 4 -4
            fill_id,symbol,qty,price,action,original_fill_id,Status / a,ACME,5,1,new,,Cancelled / b,ACME,-7,1,new,,Filled / x,ACME,5,1,cancel,a,Cancelled | | 1 -7 7
            fill_id,symbol,qty,price,action,original_fill_id,Status / x,ACME,-3,1,correct,a,Replaced / a,ACME,-5,1,new,,Corrected | | 1 -3 3
            fill_id,symbol,qty,price,action,original_fill_id,Cancel Status / a,ACME,5,1,new,, / b,ACME,-7,1,new,,N / x,ACME,5,1,cancel,a,Confirmed | | 1 -7 7
            fill_id,symbol,qty,price,action,original_fill_id,Status / a,ACME,-5,1,new,,Cancelled / x,ACME,-3,1,correct,a,Cancel/Replace | | 1 -3 3
            fill_id,symbol,qty,price,action,original_fill_id,ExecType / a,ACME,-5,1,new,,F / x,ACME,-3,1,correct,a,G / b,ACME,9,1,new,,F / y,ACME,9,1,cancel,b,H | | 1 -3 3
            fill_id,symbol,qty,price,Orig Exec ID,OrigClOrdID,Original Date / a,ACME,-1,1,a,o1,2026-03-01 / b,ACME,-2,1,\\N,o2, | | 1 -3 3
            fill_id,symbol,qty,price,action,original_fill_id,Status / a,ACME,5,1,,,Cancelled / b,ACME,-7,1,,,Filled / x,ACME,5,1,cancel,a,Cancelled | | 1 -7 7
            fill_id,symbol,qty,price,action,original_fill_id,ExecTransType / a,ACME,-5,1,new,,0 / x,ACME,-3,1,correct,a,2 / b,ACME,9,1,new,,0 / y,ACME,9,1,cancel,b,1 | | 1 -3 3
            """)
    void booksUnreadColumnsWithTheirDraftedMapping(String lines, String options, String expectedRows) {
        Path mapping = directory.resolve(accountId + ".mapping");
        String allOptions = "--output " + mapping + (options == null ? "" : " " + options);
        loadLines("inspect", lines, allOptions.split(" ")).assertExitStatus(0);

        loadFills(lines, "--mapping " + mapping).assertExitStatus(0);
        assertThat(readRows()).isEqualTo(expectedRows);
    }

    @Test
    void rejectsAnUndefinedSymbolWhoseLetterCaseNamesAnotherSecurity() {
        var result = loadFills("fill_id,symbol,qty,price / a,BCpC,-4,1", null).assertExitStatus(1);
        assertThat(result.out() + result.err()).contains("unknown_instrument");
        assertThat(readRows()).isEmpty();
    }

    @Test
    void refusesANumberThatDiffersFromANameOrIdInLeadingZeros() {
        loadLines("accounts", "account_id,name / 9000,000" + accountId).assertExitStatus(0);
        for (String account : List.of("" + accountId, "0" + accountId)) {
            String lines = "trade_date,source,fill_id,Account,symbol,qty,price / 2026-03-02,%d,a,%s,ACME,-4,1";
            assertThat(loadLines("fills", lines.formatted(accountId, account))
                            .assertExitStatus(2)
                            .err())
                    .contains("leading zeros");
        }
        assertThat(readRows()).isEmpty();
        loadFills("fill_id,symbol,qty,price / a,ACME,-4,1", null).assertExitStatus(0);
        assertThat(readRows()).isEqualTo("1 -4 4");
    }

    @Test
    void cancelsWithoutUnusedColumns() {
        loadFills("fill_id,symbol,qty,price / a,ACME,1,1", null).assertExitStatus(0);
        loadLines(
                        "fills",
                        "trade_date,source,fill_id,action,original_fill_id / 2026-03-02," + accountId + ",x,cancel,a")
                .assertExitStatus(0);
        assertThat(readRows()).isEqualTo("1 0 0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Is Short | Y | no mapping says
            Entry | CR | no mapping says
            Status | Voided | no mapping says
            """)
    void refusesAnAdjustmentThatItCouldMisread(String header, String value, String expectedMessage) {
        String lines =
                "trade_date,booking_id,account_id,symbol,quantity,cash,reason,Category,%s / 2026-03-02,b%d,%<d,ACME,4,0,r,Correction,%s"
                        .formatted(header, accountId, value);
        assertThat(loadLines("adjustments", lines).assertExitStatus(2).err()).contains(expectedMessage);
        assertThat(readRows()).isEmpty();

        loadLines("adjustments", lines, "--ignore-column", header, "--ignore-column", "Category")
                .assertExitStatus(0);
        assertThat(readRows()).isEqualTo("1 4 0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Suunta | 4,1,Pitka / 2026-03-02,d%1$d,%1$d,SAP,r,4,1,Lyhyt | no mapping says
            Entry | -4,1,DR | no mapping says
            """)
    void refusesSignsInAnUnreadColumn(String header, String values, String expectedMessage) {
        String lines = "trade_date,booking_id,account_id,symbol,reason,quantity,cash," + header
                + (" / 2026-03-02,c%1$d,%1$d,ACME,r," + values).formatted(accountId);
        assertThat(loadLines("adjustments", lines).assertExitStatus(2).err()).contains(expectedMessage);
        assertThat(readRows()).isEmpty();
    }

    @Test
    void doesNotRejectABookedFillAfterItsSymbolChanges() {
        loadLines("instruments", "instrument_id,symbol,multiplier / 29,BEFORE,1")
                .assertExitStatus(0);
        String lines = "fill_id,symbol,qty,price,group_id / a,BEFORE,1,1, / b,ACME,-1,1,g / c,BEFORE,1,1,g";
        loadFills(lines, null).assertExitStatus(0);
        loadLines("instruments", "instrument_id,symbol / 29,AFTER").assertExitStatus(0);

        CommandResult result = loadFills(lines + " / d,BEFORE,1,1,", null).assertExitStatus(1);
        assertThat(result.out()).contains("\"rejected\":1", "\"unknown\":3");
        assertThat(result.err()).contains("line 2, field symbol, value 'BEFORE'");
        assertThat(readRows()).contains("29 2 -2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            instruments | instrument_id,symbol,Multiplier,Contract Multiplier / 39,M,1,50 | contradicts multiplier 1
            instruments | instrument_id,symbol,multiplier,currency,ccy / 39,M,1,,EUR | is read instead of this one
            adjustments | trade_date,booking_id,account_id,symbol,Quantity,Shares,cash,reason / 2026-03-02,s,1,ACME,2,200,0,r | contradicts quantity 2
            expiries | trade_date,booking_id,symbol,price,reason,deliver_symbol,deliver_quantity,deliver_price / 2030-03-04,e,ACME,0,r,SAP,1,$50 | the currency $
            expiries | trade_date,booking_id,symbol,price,reason,deliver_symbol,deliver_quantity,deliver_price,deliver_currency / 2030-03-04,e,ACME,0,r,SAP,1,50,USD | the currency of SAP is EUR
            """)
    void refusesAContradictionInAnyLoader(String kind, String lines, String expectedMessage) {
        assertThat(loadLines(kind, lines).assertExitStatus(2).err()).contains(expectedMessage);
    }

    @Test
    void refusesRatesThatAreQuotedForSeveralUnits() throws IOException {
        Path rates = Files.writeString(
                directory.resolve("rates.csv"), "from,to,Nominal,rate\nEUR,CHF,1,0.94\nJPY,CHF,100,0.55\n");
        assertThatThrownBy(() -> MarksFiles.readExchangeRates(rates, CsvOptions.DEFAULT))
                .hasMessageContaining("line 3, field Nominal, value '100'");
    }

    @Test
    void cancelWithACorrectedQuantityNeedsAStatement() {
        String rows = "fill_id,symbol,qty,price,action,original_fill_id / a,ACME,100,1,new, / c,ACME,50,1,correct,a"
                + " / x,ACME,50,1,cancel,a";
        assertThat(loadFills(rows, null).assertExitStatus(1).err()).contains("--whole-cancels");
        assertThat(readRows()).isEqualTo("1 50 -50");

        loadFills(rows, "--whole-cancels").assertExitStatus(0);
        assertThat(readRows()).isEqualTo("1 0 0");
    }

    @Test
    void cancelReversesOnlyAFillOfItsInstrument() {
        loadFills("fill_id,symbol,qty,price / a,ACME,1,1", null).assertExitStatus(0);
        assertThat(loadFills("fill_id,symbol,action,original_fill_id / x,SAP,cancel,a", null)
                        .assertExitStatus(1)
                        .err())
                .contains("original_mismatch");
        assertThat(readRows()).isEqualTo("1 1 -1");
    }

    @Test
    void failsOnlyForAFileThatRepeatsAnIdAfterItsCancel() {
        String header = "fill_id,symbol,qty,price,action,original_fill_id";
        for (int attempt = 0; attempt < 2; attempt++) {
            loadFills(header + " / a,ACME,1,1 / x,,,,cancel,a / y,,,,cancel,b / b,ACME,1,1", null)
                    .assertExitStatus(0);
            assertThat(loadFills(header + " / c,ACME,1,1 / z,,,,cancel,c / c,ACME,1,1", null)
                            .assertExitStatus(1)
                            .err())
                    .contains("line 4: the fill is not booked, because line 3 cancels");
        }
    }

    @Test
    void updateKeepsOmittedColumnsAndOneSpellingOfADesk() {
        loadLines("instruments", "instrument_id,symbol,multiplier,currency,price_scale / 9,OLD,5,JPY,2")
                .assertExitStatus(0);
        loadLines("instruments", "instrument_id,symbol / 9,NEW").assertExitStatus(0);
        assertThat(loadLines("instruments", "instrument_id,symbol,multiplier,Quoted In / 8,X,1,JPY")
                        .assertExitStatus(2)
                        .err())
                .contains("--column currency='Quoted In'");
        loadLines("accounts", "account_id,name,desk / 100,x,Rates / 101,y,RATES")
                .assertExitStatus(0);
        loadLines("accounts", "account_id,name / 101,1").assertExitStatus(0);

        try (RuthvenClient client = RuthvenClient.connect(
                ClusterConfig.load(cluster.getCluster().getConfigFile()), ClientSettings.DEFAULT)) {
            assertThat(client.listInstruments().join().value())
                    .contains(new Instrument(9, "NEW", "JPY", BigDecimal.valueOf(5), 2, 0));
            assertThat(client.listAccounts().join().value()).contains(new Account(101, "1", "Rates"));
        }
        assertThat(cluster.runCommand("positions", "--account", 1)
                        .assertExitStatus(2)
                        .err())
                .contains("ambiguous");
        cluster.runJson("positions", "--account", "id:1");
        assertThat(cluster.runCommand("positions", "--account", 999)
                        .assertExitStatus(2)
                        .err())
                .contains("account 999 is not defined");
    }

    @Test
    void doesNotReadSymbolAsExponent() {
        assertThat(loadFills("fill_id,instrument_id,qty,price / a,4E0,1,1", null)
                        .assertExitStatus(1)
                        .err())
                .contains("unknown_instrument");
        assertThat(readRows()).isEmpty();
    }

    @Test
    void doesNotReadBrokerAccountNumberAsId() {
        loadLines(
                        "fills",
                        "trade_date,source,fill_id,Account #,symbol,qty,price / 2026-03-02,%d,a,%<d,ACME,1,1"
                                .formatted(accountId))
                .assertExitStatus(1);
        assertThat(readRows()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            symbol,cash,Quantity,Short Quantity / ACME,30,0,300
            symbol,cash,Quantity,Qty Short / ACME,30,300,300
            symbol,cash,Quantity,Long,Short / ACME,30,500,500,300
            symbol,cash,Quantity,Long,Short / ACME,30,200,500,300
            symbol,cash,Quantity,Short Quantity / ACME,30,-300,300
            symbol,cash,Quantity,Short / ACME,30,-300,1
            symbol,cash,Quantity,Open Short Qty / ACME,30,0,300
            symbol,cash,Quantity,Short Position Qty / ACME,30,0,300
            symbol,cash,Quantity,Short Position / ACME,30,-300,-1.0
            symbol,cash,Quantity,Long Lots,Short Lots / ACME,30,-200,0,2
            """)
    void openingWithAnUnreadShortQuantityIsRefused(String lines) {
        CommandResult result =
                loadLines("positions", lines, "--trade-date", "2026-03-02", "--value", "account_id=" + accountId);

        assertThat(result.assertExitStatus(2).err()).contains("Short", "--kind positions");
        assertThat(readRows()).isEmpty();
    }

    @Test
    void symbolMayBeSpelledLikeAMissingValue() {
        String lines = "instrument_id,symbol,multiplier / 910,NA,1 / 911,NAT,1";
        loadLines("instruments", lines).assertExitStatus(0);
        loadLines("instruments", lines).assertExitStatus(0);
        loadLines("accounts", "account_id,name,desk / 910,n0,NA / 911,n1,EU").assertExitStatus(0);
        loadLines("accounts", "account_id,desk / 911,NA").assertExitStatus(0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            instruments | instrument_id,symbol / 912,NULL
            instruments | instrument_id,currency / 912,NaN
            instruments | instrument_id,symbol,multiplier,currency / 913,M2,1,NULL
            instruments | instrument_id,symbol,multiplier / 914,#N/A,1
            accounts | account_id,name / 914,NULL
            accounts | account_id,name / 912,None
            accounts | account_id,desk / 912,#N/A
            """)
    void missingValueMarkerReplacesNoValue(String kind, String lines) {
        loadLines("instruments", "instrument_id,symbol,multiplier,currency / 912,M1,1,EUR")
                .assertExitStatus(0);
        loadLines("accounts", "account_id,name,desk / 912,m1,Credit").assertExitStatus(0);

        assertThat(loadLines(kind, lines).assertExitStatus(2).err()).contains("marks a missing value");
    }

    @Test
    void updateKeepsValuesOfEmptyCells() {
        loadLines("instruments", "instrument_id,symbol,multiplier,currency,price_scale / 19,E1,5,JPY,2")
                .assertExitStatus(0);
        loadLines("instruments", "instrument_id,symbol,currency,price_scale / 19,E2,,")
                .assertExitStatus(0);
        loadLines("accounts", "account_id,name,desk / 300,e0,Credit / 301,e1,Credit")
                .assertExitStatus(0);
        loadLines("accounts", "account_id,name,desk / 300,e2,").assertExitStatus(0);
        loadLines("accounts", "account_id / 301", "--value", "desk=").assertExitStatus(0);
        try (RuthvenClient client = RuthvenClient.connect(
                ClusterConfig.load(cluster.getCluster().getConfigFile()), ClientSettings.DEFAULT)) {
            assertThat(client.listInstruments().join().value())
                    .contains(new Instrument(19, "E2", "JPY", BigDecimal.valueOf(5), 2, 0));
            assertThat(client.listAccounts().join().value())
                    .contains(new Account(300, "e2", "Credit"), new Account(301, "e1", ""));
        }
    }

    @Test
    void rebookingOfEarlierFillFailsOnEveryLoad() {
        String header = "fill_id,symbol,qty,price,action,original_fill_id";
        loadFills(header + " / d,ACME,1,1,,", null).assertExitStatus(0);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(loadFills(header + " / w,,,,cancel,d / d,ACME,1,1,,", null)
                            .assertExitStatus(1)
                            .err())
                    .contains("give it a new fill_id");
        }
    }

    @Test
    void partialCancelDoesNotReverseWholeFill() {
        loadFills("fill_id,symbol,qty,price / a,ACME,100,1", null).assertExitStatus(0);
        loadFills("fill_id,symbol,qty,price,action,original_fill_id / x,ACME,30,1,cancel,a", null)
                .assertExitStatus(1);
        assertThat(readRows()).isEqualTo("1 100 -100");
        loadFills("fill_id,symbol,qty,price,action,original_fill_id / x,ACME,-100,1,cancel,a", null)
                .assertExitStatus(0);
        assertThat(readRows()).isEqualTo("1 0 0");
    }

    private CommandResult loadFills(String lines, String options) {
        String constants =
                "--value trade_date=2026-03-02 --value source=%1$d --value account_id=%1$d".formatted(accountId);
        return loadLines("fills", lines, (options == null ? constants : constants + " " + options).split(" "));
    }

    private static CommandResult loadLines(String kind, String lines, String... options) {
        return cluster.loadCsv(kind, lines.replace(" / ", "\n"), (Object[]) options);
    }

    private String readRows() {
        return cluster.runJson("positions", "--account", accountId)
                .get("rows")
                .valueStream()
                .map(row -> row.get("instrument_id") + " " + row.get("quantity").asString() + " "
                        + row.get("cash").asString())
                .collect(Collectors.joining(", "));
    }
}
