//! `nestgate shops import`, `list` and `revoke`.

use std::fmt::Write;

use nestgate_wire::PublicKey;
use serde_json::json;

use crate::fixture::Fixture;

const CLEAN: &str = "name,group,prefixes\nKöln Mitte,flagship,10.1.0.0/24 fd00:1::/64\n\
                     \"Oslo, S\",kiosk,10.1.1.0/24\n";

/// A CSV file of enrolled shops, whose key identifiers are distinct.
pub(crate) fn build_inventory(shop_count: u16) -> String {
    let mut text = "name,prefixes,key\n".to_owned();
    for index in 0..shop_count {
        let [high, low] = index.to_be_bytes();
        let mut key = PublicKey { exchange: [1; 32], signing: [1; 32] };
        key.exchange[..2].copy_from_slice(&[high, low]);
        writeln!(text, "store-{index},10.{high}.{low}.0/24,{key}").unwrap();
    }
    text
}

#[test]
fn spreadsheet_forms_give_the_same_inventory() {
    let fixture = Fixture::new("--shops 0");
    fixture.write_file("shops.csv", CLEAN);
    fixture.assert_output("shops import shops.csv --dry-run", 0, "dry run: 2 added");
    fixture.assert_output("shops import shops.csv", 0, r#"new groups: ["flagship", "kiosk"]"#);
    fixture.assert_output(
        "shops list",
        0,
        "Köln Mitte  flagship  pending  -       10.1.0.0/24 fd00",
    );
    let unicode_text = "\u{feff}Shop name\tLAN prefixes\r\nKöln Mitte\t10.1.0.1/24, fd00:1::/64\r\n\
                        Oslo, S\t10.1.1.0/24\r\n";
    for content in [
        format!("\u{feff}{}", CLEAN.replace('\n', "\r\n")).into_bytes(),
        CLEAN.replace('\n', "\r").into_bytes(),
        CLEAN.replace("öln ", "o\u{308}ln\u{a0}").into_bytes(),
        unicode_text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        "sep=;\nShops, 2027;;;\n;;;\n;PREFIXES; Name ;Group;\n\n;\"10.1.0.0/24\nfd00:1::/64\";\
         KÖLN MITTE\u{a0};flagship;\n;;;\n;10.1.1.0/24;Oslo, S;kiosk"
            .into(),
    ] {
        fixture.write_file("shops.csv", content);
        fixture.assert_output("shops import shops.csv", 0, "0 added, 0 updated, 2 unchanged");
    }
}

#[test]
fn invalid_row_is_named_and_nothing_is_imported() {
    let fixture = Fixture::new("");
    let before = fixture.run_command("shops list --json");
    for (row, expected) in [
        ("x,a,10.1.0.300/24", "line 5: prefixes: \"10.1.0.300/24\" is not an IP address"),
        ("x,a,10.1.0.0/16", "line 5: shop \"x\": prefix 10.1.0.0/16 overlaps 10.1.0.0/24 of"),
        ("x,a,10.128.0.7", "line 5: shop \"x\": prefix 10.128.0.7/32 overlaps"),
        ("shop-1,a,10.1.1.0/24", "line 3: shop \"Oslo, S\": prefix 10.1.1.0/24 overlaps"),
        ("köln mitte,a,10.2.0.0/24", "line 5: shop \"köln mitte\" is also on line 2"),
        ("x,,10.2.0.0/24", "line 5: group: a name must have"),
        ("Total,2", "line 5: prefixes: shop \"Total\" has none"),
        ("x,a,10.2.0.0/24,10.3.0.0/24", "line 5: \"10.3.0.0/24\" is in column 4"),
        ("hub-1,a,10.2.0.0/24", "shop \"hub-1\" has the name of a hub"),
    ] {
        fixture.write_file("bad.csv", format!("{CLEAN}\n{row}\n").replace('\n', "\r\n"));
        fixture.assert_output("shops import bad.csv", 2, expected);
    }
    fixture.write_file("bad.csv", b"name,prefixes\nK\xf6ln,10.2.0.0/24\n");
    fixture.assert_output("shops import bad.csv", 2, "bad.csv: line 2: invalid UTF-8");
    fixture.write_file("bad.csv", "name,Manager,prefixes\nx,Kim,10.2.0.0/24\n");
    fixture.assert_output("shops import bad.csv --dry-run", 0, r#"new labels: ["manager"]"#);
    for (header, expected) in [
        ("Gruop", "group"),
        ("Groups", "group"),
        ("ShopGroup", "group"),
        ("Pub. kye", "key"),
        ("Carier", "carrier"),
        ("LTE cirquit ID", "lte circuit"),
        ("Satelite ISP", "satellite carrier"),
    ] {
        fixture.write_file("similar.csv", format!("name,{header},prefixes\nx,Kim,10.2.0.0/24\n"));
        let message = format!("line 1: unknown column {header:?}: rename it to {expected:?}");
        fixture.assert_output("shops import similar.csv", 2, &message);
    }
    fixture.write_file("similar.csv", "Nmae,prefixes\nx,10.2.0.0/24\n");
    fixture.assert_output("shops import similar.csv", 2, "\"Nmae\": rename it to \"name\"");
    let text = "name,group,Group manager,Remarks,prefixes\nx,a,Kim,new,10.2.0.0/24\n";
    fixture.write_file("remarks.csv", text);
    fixture.assert_output(
        "shops import remarks.csv --dry-run",
        0,
        r#"["group_manager", "remarks"]"#,
    );
    assert_eq!(fixture.run_command("shops list --json"), before);
    fixture.assert_output("shops import bad.csv --ignore-column manager", 0, "1 added");
}

#[test]
fn old_file_does_not_undo_a_revocation() {
    let fixture = Fixture::new("--shops 2");
    fixture.assert_output("shops revoke shop-1 shop-9", 2, "no shop is named \"shop-9\"");
    assert!(!fixture.run_command("shops list").contains("revoked"));
    fixture.run_command("shops revoke SHOP-1");
    fixture.assert_output("shops import shops.csv", 0, "remain revoked: 1");
    fixture.write_file("renamed.csv", fixture.read_file("shops.csv").replace("shop-1", "shop-3"));
    fixture.assert_output("shops import renamed.csv", 2, "shop \"shop-3\": its key is revoked");
    fixture.write_file("reuse.csv", "name,prefixes\nshop-3,10.128.0.0/24\n");
    fixture.assert_output("shops import reuse.csv", 0, "1 added");
    fixture.assert_output("shops token shop-1", 2, "overlaps");
}

#[test]
fn unclosed_quote_in_an_ignored_column_is_an_error() {
    let fixture = Fixture::new("--shops 0");
    for (first_note, second_note, status, expected) in [
        ("\"open", "plain", 2, "line 3: a cell starts with a quote that is not closed"),
        ("\"open", "\"closed\"", 2, "line 3: a cell starts with a quote"),
        ("\"open \"\"", "\"\"", 2, "line 3: a cell starts with a quote"),
        ("24\" screen", "\"Kim\" Lee", 0, "4 added"),
        ("\"two\nlines, \"\"quoted\"\"\" ", "\"\"", 0, "4 added"),
    ] {
        let text = format!(
            "name,prefixes,note\na,10.1.0.0/24,\nb,10.1.1.0/24,{first_note}\n\
             c,10.1.2.0/24,{second_note}\nd,10.1.3.0/24,\n"
        );
        fixture.write_file("shops.csv", text);
        fixture.assert_output(
            "shops import shops.csv --ignore-column note --dry-run",
            status,
            expected,
        );
    }
}

fn list_shops(fixture: &Fixture) -> Vec<serde_json::Value> {
    serde_json::from_str(&fixture.run_command("shops list --all --json")).unwrap()
}

#[test]
fn other_columns_are_labels_and_several_have_prefixes() {
    let fixture = Fixture::new("--shops 0");
    let text = "Shop;Till subnet;Prefix 2;Cameras;WAN subnet;Phone prefix;Fibre ISP;Circuit ID (4G);\
                Backup carrier;Carrier phone;Cashier;#;Notes\n\
                a;10.1.0.0/24;-;10.3.0.0/24;192.0.2.0/30;+49;Telia;C-1;O2;110;\"Kim\n\u{1b}<b>\";1;";
    fixture.write_file("shops.csv", format!("{text}{}", "x".repeat(257)));
    let notice = "ignoring the column \"Notes\": its cell on line 2 has over 256 bytes";
    fixture.assert_output("shops import shops.csv --prefix-column cameras", 0, notice);
    // A later commit that changes no label keeps them all.
    fixture.run_command("shops token a");
    let shop = &list_shops(&fixture)[0];
    assert_eq!(shop["prefixes"], json!(["10.1.0.0/24", "10.3.0.0/24"]));
    let expected = json!({
        "wan_subnet": "192.0.2.0/30", "phone_prefix": "+49", "fiber_carrier": "Telia",
        "lte_circuit": "C-1", "uplink_2_carrier": "O2", "carrier_phone": "110", "cashier": "Kim <b>",
    });
    assert_eq!(shop["labels"], expected);
    fixture.write_file("shops.csv", "name,Till subnet,Guest subnte\na,10.1.0.0/24,10.2.0.0/24\n");
    fixture.assert_output("shops import shops.csv", 2, "line 1: unknown column \"Guest subnte\"");
}

#[test]
fn preview_shows_each_changed_field() {
    let fixture = Fixture::new("--shops 0");
    fixture.write_file(
        "shops.csv",
        "name,prefixes,region,pin,floor\na,10.1.0.0/24 10.2.0.0/24,N,7,1\n",
    );
    fixture.run_command("shops import shops.csv");
    fixture
        .write_file("shops.csv", "name,prefixes,region,pin\na,10.1.0.0/24,S,7\nb,10.3.0.0/24,,\n");
    let expected = "~ a: prefixes: \"10.1.0.0/24 10.2.0.0/24\" -> \"10.1.0.0/24\"\n\
                    ~ a: pin: \"7\" -> none\n~ a: region: \"N\" -> \"S\"\n\
                    + b: enrollment=\"pending\" group=\"default\" prefixes=\"10.3.0.0/24\"\n\
                    dry run: 1 added, 1 updated, 0 unchanged";
    fixture.assert_output("shops import shops.csv --dry-run --ignore-column PIN", 0, expected);
    let expected = r#"{"field":"floor","before":"1","after":null}"#;
    fixture.assert_output("shops import shops.csv --remove-missing --json", 0, expected);
}

#[test]
fn only_a_confirmed_number_of_missing_shops_is_removed() {
    let fixture = Fixture::new("--shops 0");
    let complete = build_inventory(30);
    fixture.write_file("complete.csv", &complete);
    fixture.run_command("shops import complete.csv");
    let before = list_shops(&fixture);
    let get_start = |name: &str| &complete[..complete.find(name).unwrap()];
    for (text, expected) in [
        ("", "no row is a header"),
        (get_start("store-0"), "no shop follows the header"),
        (get_start("4,10.0.24."), "line 26: the file ends within this row"),
        (get_start("store-26"), "lacks 4 of 30 shops, and the limit is 3"),
    ] {
        fixture.write_file("shops.csv", text);
        fixture.assert_output("shops import shops.csv --remove-missing", 2, expected);
    }
    fixture.assert_output("shops import shops.csv --remove-missing --dry-run", 2, "- store-29: ");
    assert_eq!(list_shops(&fixture), before);
    let command = "shops import shops.csv --remove-missing --max-removals 4";
    fixture.assert_output(command, 0, "26 unchanged, 4 removed");
    fixture.assert_output(command, 0, "26 unchanged, 0 removed");
    assert!(!fixture.run_command("shops list").contains("store-26"));
    assert_eq!(list_shops(&fixture)[26]["state"], "removed");
    fixture.assert_output("shops token store-26", 2, "was removed; import it again first");
    fixture.write_file("shops.csv", "name,prefixes\nstore-26,10.0.26.0/24\n");
    fixture.assert_output("shops import shops.csv", 0, "1 added");
    assert_eq!(list_shops(&fixture)[26]["state"], "pending");
    fixture.write_file("shops.csv", complete.replace(complete.lines().nth(27).unwrap(), ""));
    fixture.assert_output("shops import shops.csv", 0, "remain revoked: 3");
}

#[test]
fn full_inventory_reuses_the_entries_of_removed_shops() {
    let fixture = Fixture::new("--shops 0");
    let text = build_inventory(20_000);
    fixture.write_file("shops.csv", &text);
    fixture.run_command("shops import shops.csv");
    fixture.write_file("shops.csv", text.replace(text.lines().nth(8).unwrap(), "new,10.0.7.0/24,"));
    fixture.assert_output("shops import shops.csv", 2, "exceeds the limit of 20000 shops");
    let expected = "1 added, 0 updated, 19999 unchanged, 1 removed";
    fixture.assert_output("shops import shops.csv --remove-missing", 0, expected);
}
