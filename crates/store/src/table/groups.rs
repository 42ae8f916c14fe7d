//! A hash index: the rows that share a key form a *group*, whose ids lie side by side in a list.
//!
//! So a join knows a group's size at once, and can ask ahead for its records. The hash table has the first row of each group, its
//! *head*, whose record holds the key. A group of one row has no list. Each row has a *link*: a head's names its list, and that
//! of any other row is its place there. So a row is removed in constant time.

use prefetch_index::prefetch_index;
use smallvec::{SmallVec, smallvec};

use super::{
    hash::{Hasher, RowId},
    record::Rows,
    search::{Key, Listed, find_all},
    words::BATCH_ROWS,
};
use crate::{
    array::{Array, reserve, shrink},
    buffer::Buffer,
    id_table::{AHEAD, Buckets, IdTable, NONE},
};

/// Marks the link of a head, and a [`Group`] that is a list. The other bits are the list's number.
const HEAD: u32 = 1 << 31;
/// The link of a row that is alone in its group.
const ALONE: u32 = u32::MAX;
/// The lists are in pages of so many, so that no more than those are copied at once.
const PAGE_LISTS: usize = 1 << 14;

type List = SmallVec<[RowId; 4]>;

/// The rows of an index that have one key. It is good until a row is removed, but may lack those that are added.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Group(u32);

impl Group {
    /// That of a key which no row has.
    pub const EMPTY: Group = Group(NONE);

    /// Its row, if it has exactly one.
    #[inline(always)]
    pub fn only(self) -> Option<RowId> {
        (self.0 < HEAD).then_some(self.0)
    }
}

/// The groups of a table by one key.
#[derive(Default)]
pub struct Groups {
    heads: IdTable,
    links: Array<u32>,
    pages: Vec<Vec<List>>,
    /// How many lists there are, and how many ids they have that need an allocation.
    lists: u32,
    spilled: u32,
}

crate::image_of_fields!(Groups { heads, links, pages, lists, spilled });

/// The links, as they tell which rows are heads.
struct Heads<'a>(&'a [u32]);

impl Listed for Heads<'_> {
    #[inline(always)]
    fn has(&self, id: RowId) -> bool {
        self.0.get(id as usize).is_some_and(|&link| link >= HEAD)
    }

    #[inline(always)]
    fn prefetch(&self, id: RowId) {
        prefetch_index(self.0, (id as usize).min(self.0.len().saturating_sub(1)));
    }
}

impl Groups {
    /// The rows of a group, present or not.
    #[inline(always)]
    pub fn members<'a>(&'a self, group: &'a Group) -> &'a [RowId] {
        match group.0 {
            ..HEAD => std::slice::from_ref(&group.0),
            NONE => &[],
            link => self.list(link),
        }
    }

    /// The size of each of some groups. It asks for the memory of their members.
    pub fn sizes(&self, groups: &[Group]) -> Buffer {
        if !groups.iter().fold(false, |any, group| any | (HEAD..NONE).contains(&group.0)) {
            return groups.iter().map(|&group| u32::from(group != Group::EMPTY)).collect();
        }
        let ahead = |at: usize| {
            if let Some(&Group(link)) = groups.get(at).filter(|group| (HEAD..NONE).contains(&group.0)) {
                prefetch_index(std::slice::from_ref(self.list(link)), 0);
            }
        };
        (1..AHEAD.min(groups.len())).for_each(ahead);
        let size = |(at, group)| {
            ahead(at + AHEAD);
            let members = self.members(group);
            prefetch_index(if members.is_empty() { std::slice::from_ref(&self.lists) } else { members }, 0);
            members.len() as u32
        };
        groups.iter().enumerate().map(size).collect()
    }

    /// Whether a row is the first of its group. It stays so until it is removed, or another is moved to the front.
    pub fn is_head(&self, id: RowId) -> bool {
        Heads(&self.links).has(id)
    }

    /// Whether a row is in a group, at the place that its link says.
    pub(super) fn has(&self, group: &Group, id: RowId) -> bool {
        let place = if self.is_head(id) { 0 } else { self.links[id as usize] };
        self.members(group).get(place as usize) == Some(&id)
    }

    /// How many groups there are.
    pub fn count(&self) -> usize {
        self.heads.len()
    }

    #[inline]
    pub(super) fn bytes(&self) -> usize {
        // A list has an eighth to spare, on average.
        let lists = self.lists as usize * size_of::<List>() + self.spilled as usize * size_of::<RowId>() * 9 / 8;
        self.heads.bytes() + size_of_val(&*self.links) + lists
    }

    /// The head for each of so many keys, or [`NONE`].
    #[inline]
    pub(super) fn find_heads(&self, key: impl Key, rows: Rows, keys: (&[u32], usize)) -> Buffer {
        find_all(key, (self.heads.buckets(), rows), keys, Heads(&self.links))
    }

    /// The group of each of some heads.
    pub(super) fn of_heads(&self, heads: &[RowId]) -> Buffer<Group> {
        let links = if self.lists == 0 { &[] } else { &*self.links };
        let group = |&head: &RowId| {
            let link = *links.get(head as usize).unwrap_or(&ALONE);
            Group(if link == ALONE { head } else { link })
        };
        heads.iter().map(group).collect()
    }

    /// Adds rows, whose ids are below the `bound`, each at the end of its group. Returns the most rows for which it has made room in one.
    pub(super) fn add(&mut self, key: impl Key, rows: Rows, ids: &[RowId], bound: RowId) -> usize {
        self.links.grow(bound as usize);
        let (keys, hasher) = (key.keys(rows, ids), Hasher::get());
        // A key that is not found here is searched for again below, as an earlier row may have brought it.
        let heads = if ids.len() == 1 { Buffer::of(NONE) } else { self.find_heads(key, rows, (&keys, ids.len())) };
        self.prefetch_lists(&heads);
        let (mut at, mut most) = (0, 0);
        while at < ids.len() {
            let (words, mut head) = (key.nth(&keys, at), heads[at]);
            let end = (at + 1..ids.len()).find(|&next| !key.are_same(key.nth(&keys, next), words)).unwrap_or(ids.len());
            if head == NONE {
                let hash = key.hash(hasher, words);
                head = self.heads.buckets().find(hash, |id| key.is_in(rows.record(id), words)).unwrap_or(ids[at]);
                if head == ids[at] {
                    self.heads.make_room(1, |ids: &[RowId]| key.hashes(rows, ids));
                    self.heads.writer().insert(hash, head);
                    (self.links[head as usize], at) = (ALONE, at + 1);
                }
            }
            if at < end {
                most = most.max(self.append(head, &ids[at..end]));
            }
            at = end + self.append_while_there_is_room(&heads[end..], &ids[end..]);
        }
        most
    }

    /// Appends rows to the lists of their heads, until one has no list or that is full. Returns how many it has taken.
    #[inline]
    fn append_while_there_is_room(&mut self, heads: &[RowId], ids: &[RowId]) -> usize {
        let (links, pages) = (&mut *self.links, &mut self.pages[..]);
        let append = |&(&head, &id): &(&RowId, &RowId)| {
            let Some(&link) = links.get(head as usize).filter(|link| (HEAD..ALONE).contains(link)) else {
                return false;
            };
            let list = list_mut(pages, link);
            let has_room = (list.inline_size() + 1..list.capacity()).contains(&list.len());
            if has_room {
                links[id as usize] = list.len() as u32;
                list.push(id);
            }
            has_room
        };
        let taken = heads.iter().zip(ids).take_while(append).count();
        self.spilled += taken as u32;
        taken
    }

    /// Removes rows, whose records still have their words.
    pub(super) fn remove(&mut self, key: impl Key, rows: Rows, ids: &[RowId]) {
        let [heads, others] = [true, false]
            .map(|is_head| Buffer::from_iter(ids.iter().copied().filter(|&id| self.is_head(id) == is_head)));
        if !others.is_empty() {
            let their_heads = self.find_heads(key, rows, (&key.keys(rows, &others), others.len()));
            self.prefetch_lists(&their_heads);
            // Rows that came together and go together are then each the last of their list.
            for (&id, &head) in others.iter().zip(&*their_heads).rev() {
                self.take_out(self.links[head as usize], self.links[id as usize]);
            }
        }
        if heads.is_empty() {
            return;
        }
        let hashes = key.hashes(rows, &heads);
        for (at, (&head, &hash)) in heads.iter().zip(&*hashes).enumerate() {
            self.heads.buckets().prefetch(hashes.get(at + AHEAD).copied().unwrap_or(hash));
            match std::mem::take(&mut self.links[head as usize]) {
                ALONE => self.heads.writer().remove(hash, head),
                link => {
                    let next = self.take_out(link, 0);
                    self.heads.writer().replace(hash, head, next);
                }
            }
        }
        self.heads.shrink(heads.len(), |ids: &[RowId]| key.hashes(rows, ids));
    }

    /// Forgets the links from this id on, which no row has.
    pub(super) fn truncate(&mut self, bound: RowId) {
        self.links.truncate(bound as usize);
    }

    /// Makes a row the head of its group.
    pub(super) fn move_to_front(&mut self, key: impl Key, rows: Rows, id: RowId) {
        let words = key.keys(rows, &[id]);
        let head = self.find_heads(key, rows, (&words, 1))[0];
        let (link, place) = (self.links[head as usize], self.links[id as usize]);
        list_mut(&mut self.pages, link).swap(0, place as usize);
        self.links.swap(head as usize, id as usize);
        self.heads.writer().replace(key.hash(Hasher::get(), &words), head, id);
    }

    pub(super) fn buckets(&self) -> Buckets<'_> {
        self.heads.buckets()
    }

    /// Asks for the link of a row, which may be a new one, and for where the lists are.
    pub(super) fn prefetch_parts(&self, id: RowId) {
        prefetch_index(&*self.links, id as usize);
        if self.lists > 0 {
            prefetch_index(&self.pages, 0);
        }
    }

    /// Asks for the list of a head, if it has one.
    pub(super) fn prefetch_list(&self, head: RowId) {
        self.list_of(head).inspect(|list| prefetch_index(std::slice::from_ref(*list), 0));
    }

    /// The same for both ends of its members.
    pub(super) fn prefetch_members(&self, head: RowId) {
        if let Some(list) = self.list_of(head).filter(|list| list.spilled()) {
            [0, list.len()].into_iter().for_each(|at| prefetch_index(&list[..], at));
        }
    }

    fn list_of(&self, head: RowId) -> Option<&List> {
        self.links.get(head as usize).filter(|link| (HEAD..ALONE).contains(link)).map(|&link| self.list(link))
    }

    fn prefetch_lists(&self, heads: &[RowId]) {
        // Whole batches tend to follow one another, and so find a few thousand lists in the cache.
        if heads.len() > 1 && self.lists as usize > if heads.len() < BATCH_ROWS { AHEAD * AHEAD } else { PAGE_LISTS } {
            let mut heads = Buffer::from_iter(heads.iter().copied());
            heads.dedup();
            let groups = self.of_heads(&heads);
            for (group, &size) in groups.iter().zip(&*self.sizes(&groups)).filter(|&(_, &size)| size > 1) {
                prefetch_index(self.members(group), size as usize - 1);
            }
        }
    }

    #[inline(always)]
    fn list(&self, link: u32) -> &List {
        let number = (link & !HEAD) as usize;
        &self.pages[number / PAGE_LISTS][number % PAGE_LISTS]
    }

    /// Returns for how many rows the list then has room.
    #[inline]
    fn append(&mut self, head: RowId, ids: &[RowId]) -> usize {
        let links = &mut *self.links;
        if links[head as usize] == ALONE {
            if (self.lists as usize).is_multiple_of(PAGE_LISTS) {
                reserve(&mut self.pages, 1);
                self.pages.push(Vec::new());
            }
            let page = self.pages.last_mut().expect("a page with room");
            reserve(page, 1);
            page.push(smallvec![head]);
            (links[head as usize], self.lists) = (HEAD | self.lists, self.lists + 1);
        }
        let list = list_mut(&mut self.pages, links[head as usize]);
        let length = list.len();
        if length + ids.len() > list.capacity() {
            list.reserve_exact(ids.len().max(length / 4).max(4));
        }
        for (place, &id) in (length as u32..).zip(ids) {
            links[id as usize] = place;
            list.push(id);
        }
        self.spilled += spilled(length + ids.len()) - spilled(length);
        list.capacity()
    }

    /// Takes the row at a place out of a list. Returns the head of the rest.
    #[inline]
    fn take_out(&mut self, link: u32, place: u32) -> RowId {
        let (list, links) = (list_mut(&mut self.pages, link), &mut *self.links);
        let last = list.pop().expect("a list has two rows or more");
        if let Some(hole) = list.get_mut(place as usize) {
            (*hole, links[last as usize]) = (last, if place == 0 { link } else { place });
        }
        let (head, length) = (list[0], list.len());
        self.spilled -= spilled(length + 1) - spilled(length);
        if list.spilled() && 3 * length < list.capacity() {
            list.shrink_to_fit();
        }
        if length == 1 {
            self.drop_list(link);
            self.links[head as usize] = ALONE;
        }
        head
    }

    /// Moves the last list into the place of another.
    fn drop_list(&mut self, link: u32) {
        let page = self.pages.last_mut().expect("a list");
        let last = page.pop().expect("no page is empty");
        shrink(page);
        self.pages.pop_if(|page| page.is_empty());
        self.lists -= 1;
        if link != HEAD | self.lists {
            self.links[last[0] as usize] = link;
            *list_mut(&mut self.pages, link) = last;
        }
    }
}

#[inline(always)]
fn list_mut(pages: &mut [Vec<List>], link: u32) -> &mut List {
    let number = (link & !HEAD) as usize;
    &mut pages[number / PAGE_LISTS][number % PAGE_LISTS]
}

#[inline(always)]
fn spilled(length: usize) -> u32 {
    if length > List::new().inline_size() { length as u32 } else { 0 }
}
