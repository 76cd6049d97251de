//! Writes a small OpenStreetMap extract.

/// Its id, its metres east and north of a place at 60° north, and its tags as `key=value,key=value`.
pub type Node<'a> = (i64, [f64; 2], &'a str);
/// Its id, its nodes and its tags.
pub type Way<'a> = (u64, Vec<i64>, &'a str);

/// Its members as `from=w10,via=n2,to=w11`, and its tags.
pub type Relation<'a> = (&'a str, &'a str);

pub fn extract(nodes: &[Node], ways: &[Way]) -> Vec<u8> {
    with_relations(nodes, ways, &[])
}

/// A tag `version` gives an element's version, and a tag `deleted` hides it.
pub fn with_relations(nodes: &[Node], ways: &[Way], relations: &[Relation]) -> Vec<u8> {
    let roles = ["", "from", "via", "to"];
    let mut strings = roles.map(String::from).to_vec();
    let mut tags = |text: &str| {
        let mut numbers = [Vec::new(), Vec::new()];
        for (key, value) in text.split(',').filter_map(|tag| tag.split_once('=')) {
            for (list, text) in numbers.iter_mut().zip([key, value]) {
                list.extend(varint(strings.len() as u64));
                strings.push(text.into());
            }
        }
        let version = text.split(',').find_map(|tag| tag.strip_prefix("version=")?.parse().ok());
        let info =
            version.map(|version| field(4, &[0x08, version, 0x30, u8::from(!text.contains("deleted"))]));
        [field(2, &numbers[0]), field(3, &numbers[1]), info.unwrap_or_default()].concat()
    };
    let mut groups = [Vec::new(), Vec::new(), Vec::new()];
    for &(id, [east, north], text) in nodes {
        let [lat, lon] = [60.0 + north / 111_195.0, 10.0 + east / 55_597.5]
            .map(|degrees| signed((degrees * 1e7).round() as i64));
        groups[0].extend(field(
            1,
            &[vec![0x08], signed(id), tags(text), vec![0x40], lat, vec![0x48], lon].concat(),
        ));
    }
    for (id, nodes, text) in ways {
        let steps =
            nodes.iter().zip([0].iter().chain(nodes)).flat_map(|(after, before)| signed(after - before));
        groups[1].extend(field(
            3,
            &[vec![0x08], varint(*id), tags(text), field(8, &Vec::from_iter(steps))].concat(),
        ));
    }
    for (&(members, text), id) in relations.iter().zip(1..) {
        let (mut lists, mut previous) = ([Vec::new(), Vec::new(), Vec::new()], 0);
        for (role, member) in members.split(',').filter_map(|member| member.split_once('=')) {
            let id: i64 = member[1..].parse().unwrap();
            lists[0].push(roles.iter().position(|&known| known == role).unwrap() as u8);
            lists[1].extend(signed(id - std::mem::replace(&mut previous, id)));
            lists[2].push("nwr".find(&member[..1]).unwrap_or(7) as u8);
        }
        let members = (8..).zip(&lists).flat_map(|(number, list)| field(number, list)).collect();
        groups[2].extend(field(4, &[vec![0x08], varint(id), tags(text), members].concat()));
    }
    let strings = Vec::from_iter(strings.iter().flat_map(|text| field(1, text.as_bytes())));
    let block = [field(1, &strings), groups.iter().flat_map(|group| field(2, group)).collect()].concat();
    [blob("OSMHeader", &field(4, b"OsmSchema-V0.6")), blob("OSMData", &block)].concat()
}

fn varint(number: u64) -> Vec<u8> {
    if number < 128 { vec![number as u8] } else { [vec![number as u8 | 128], varint(number >> 7)].concat() }
}

fn signed(number: i64) -> Vec<u8> {
    varint(((number << 1) ^ (number >> 63)) as u64)
}

fn field(number: u64, data: &[u8]) -> Vec<u8> {
    [&varint(number << 3 | 2), &varint(data.len() as u64), data].concat()
}

fn blob(kind: &str, data: &[u8]) -> Vec<u8> {
    let body = field(1, data);
    let header = [field(1, kind.as_bytes()), vec![0x18], varint(body.len() as u64)].concat();
    [&(header.len() as u32).to_be_bytes()[..], &header, &body].concat()
}
