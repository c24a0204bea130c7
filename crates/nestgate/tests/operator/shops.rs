//! `nestgate shops import`, `list` and `revoke`.

use std::fmt::Write;

use nestgate_wire::PublicKey;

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
    fixture.assert_output("shops import bad.csv --dry-run", 0, "ignoring the column \"Manager\"");
    for (header, expected) in
        [("Gruop", "group"), ("Groups", "group"), ("ShopGroup", "group"), ("Pub. kye", "key")]
    {
        fixture.write_file("similar.csv", format!("name,{header},prefixes\nx,Kim,10.2.0.0/24\n"));
        let message = format!("line 1: unknown column {header:?}: rename it to {expected:?}");
        fixture.assert_output("shops import similar.csv", 2, &message);
    }
    fixture.write_file("similar.csv", "Nmae,prefixes\nx,10.2.0.0/24\n");
    fixture.assert_output("shops import similar.csv", 2, "\"Nmae\": rename it to \"name\"");
    let text = "name,group,Group manager,Remarks,prefixes\nx,a,Kim,new,10.2.0.0/24\n";
    fixture.write_file("remarks.csv", text);
    fixture.assert_output("shops import remarks.csv --dry-run", 0, "the column \"Remarks\"");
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
