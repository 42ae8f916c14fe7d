//! An *image*: the memory of tables and symbols between two steps, as bytes from which a later process goes on.
//!
//! It is one run of fields, in the machine's own byte order, and so only for the build that wrote it. That run is cut into blocks, whose
//! checksums follow it. A *label* seeds each of those, so the image of anything else reads as a damaged one. No byte is interpreted
//! before its block has been checked. Large arrays are written from where they are, and read into their place by several threads.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use cutwater_rows::Type;
use foldhash::HashSet;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Array,
    parallel::{Parallelism, parallel_map},
};

/// A thread reads so many blocks in a row, which fill a huge page.
const BLOCKS_PER_TASK: usize = 8;
const SUM_BYTES: usize = size_of::<u64>();

/// What the writer and the reader of an image must agree on.
#[derive(Clone, Copy)]
pub struct Label {
    /// A digest of all that it depends on.
    pub digest: u64,
    /// The size of its blocks.
    pub block_bytes: usize,
}

impl Label {
    fn checksum(self, number: usize, block: &[u8]) -> u64 {
        xxh3_64_with_seed(block, self.digest.wrapping_add(number as u64))
    }
}

/// Writes an image, a block at a time.
pub struct Writer<'a> {
    append: &'a mut dyn FnMut(&[u8]) -> io::Result<()>,
    label: Label,
    block: Vec<u8>,
    sums: Vec<u64>,
}

impl<'a> Writer<'a> {
    /// `append` may fail in order to end the writing.
    pub fn new(label: Label, append: &'a mut dyn FnMut(&[u8]) -> io::Result<()>) -> Writer<'a> {
        Writer { append, label, block: Vec::with_capacity(label.block_bytes), sums: Vec::new() }
    }

    /// Adds bytes.
    #[inline]
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.block.len() + bytes.len() >= self.label.block_bytes {
            return self.write_blocks(bytes);
        }
        self.block.extend_from_slice(bytes);
        Ok(())
    }

    fn write_blocks(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (first, rest) = bytes.split_at(self.label.block_bytes - self.block.len());
        self.block.extend_from_slice(first);
        let (whole, last) = rest.split_at(rest.len() - rest.len() % self.label.block_bytes);
        for block in std::iter::once(&self.block[..]).chain(whole.chunks(self.label.block_bytes)) {
            self.sums.push(self.label.checksum(self.sums.len(), block));
            (self.append)(block)?;
        }
        self.block.clear();
        self.block.extend_from_slice(last);
        Ok(())
    }

    /// Writes the last block, which is short, and then the checksums.
    pub fn finish(mut self) -> io::Result<()> {
        self.sums.push(self.label.checksum(self.sums.len(), &self.block));
        self.block.extend_from_slice(cast_slice(&self.sums));
        (self.append)(&self.block)
    }
}

/// Fills a buffer with the bytes of an image from an offset on.
pub type ReadAt<'a> = &'a (dyn Fn(u64, &mut [u8]) -> io::Result<()> + Sync);

/// Reads an image. One that is damaged, unfinished or of another label gives an error of kind `InvalidData`.
pub struct Reader<'a> {
    read_at: ReadAt<'a>,
    label: Label,
    parallelism: Parallelism,
    /// That of all blocks together.
    length: usize,
    sums: Vec<u64>,
    block: Vec<u8>,
    /// How much of that has been taken, and the number of the next.
    taken: usize,
    next: usize,
}

impl<'a> Reader<'a> {
    /// For an image of this size.
    pub fn new(label: Label, (read_at, size): (ReadAt<'a>, u64), parallelism: Parallelism) -> io::Result<Reader<'a>> {
        let mut sums = vec![0; size as usize / (label.block_bytes + SUM_BYTES) + 1];
        let length = (size as usize).checked_sub(SUM_BYTES * sums.len()).ok_or_else(damaged)?;
        read_at(length as u64, cast_slice_mut(&mut sums))?;
        let reader = Reader { read_at, label, parallelism, length, sums, block: Vec::new(), taken: 0, next: 0 };
        // No field would have an empty last block read.
        if length.is_multiple_of(label.block_bytes) {
            reader.read_block(length / label.block_bytes, &mut [])?;
        }
        Ok(reader)
    }

    /// Fills a buffer with the next bytes.
    #[inline]
    pub fn read(&mut self, into: &mut [u8]) -> io::Result<()> {
        let Some(bytes) = self.block.get(self.taken..self.taken + into.len()) else { return self.read_blocks(into) };
        into.copy_from_slice(bytes);
        self.taken += into.len();
        Ok(())
    }

    fn read_blocks(&mut self, into: &mut [u8]) -> io::Result<()> {
        let size = self.label.block_bytes;
        let (first, rest) = into.split_at_mut(self.block.len() - self.taken);
        first.copy_from_slice(&self.block[self.taken..]);
        let (whole, last) = rest.split_at_mut(rest.len() / size * size);
        let tasks = (self.next..).step_by(BLOCKS_PER_TASK).zip(whole.chunks_mut(BLOCKS_PER_TASK * size));
        let read = parallel_map(self.parallelism, tasks, |(first, blocks)| {
            (first..).zip(blocks.chunks_mut(size)).try_for_each(|(number, block)| self.read_block(number, block))
        });
        read.into_iter().collect::<io::Result<()>>()?;
        let (number, mut block) = (self.next + whole.len() / size, std::mem::take(&mut self.block));
        block.resize(self.length.checked_sub(number * size).ok_or_else(damaged)?.min(size), 0);
        self.read_block(number, &mut block)?;
        last.copy_from_slice(block.get(..last.len()).ok_or_else(damaged)?);
        (self.block, self.taken, self.next) = (block, last.len(), number + 1);
        Ok(())
    }

    fn read_block(&self, number: usize, into: &mut [u8]) -> io::Result<()> {
        (self.read_at)((number * self.label.block_bytes) as u64, into)?;
        if self.sums.get(number) == Some(&self.label.checksum(number, into)) { Ok(()) } else { Err(damaged()) }
    }
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it is damaged or unfinished, or of another build or secret")
}

/// What can be in an image.
pub trait Image: Sized {
    /// Writes it.
    fn save(&self, to: &mut Writer) -> io::Result<()>;

    /// Reads what [`Image::save`] has written.
    fn load(from: &mut Reader) -> io::Result<Self>;

    /// Writes several.
    fn save_all(items: &[Self], to: &mut Writer) -> io::Result<()> {
        items.iter().try_for_each(|item| item.save(to))
    }

    /// Reads so many.
    fn load_all(count: usize, from: &mut Reader) -> io::Result<Vec<Self>> {
        let mut items = Vec::with_capacity(count);
        (0..count).try_for_each(|_| Self::load(from).map(|item| items.push(item)))?;
        Ok(items)
    }
}

/// Implements [`Image`] for a struct. Every field must be named, so a new one cannot be forgotten. Those after a `;` are at their
/// default between steps.
#[macro_export]
macro_rules! image_of_fields {
    ($name:ident { $($field:tt),* $(; $($default:ident),*)? }) => {
        impl $crate::image::Image for $name {
            fn save(&self, to: &mut $crate::image::Writer) -> std::io::Result<()> {
                $($crate::image::Image::save(&self.$field, to)?;)*
                Ok(())
            }

            fn load(from: &mut $crate::image::Reader) -> std::io::Result<Self> {
                Ok($name { $($field: $crate::image::Image::load(from)?,)* $($($default: Default::default(),)*)? })
            }
        }
    };
}

macro_rules! image_of_bytes {
    ($($item:ty),*) => {$(
        impl Image for $item {
            #[inline]
            fn save(&self, to: &mut Writer) -> io::Result<()> {
                to.write(&self.to_ne_bytes())
            }

            #[inline]
            fn load(from: &mut Reader) -> io::Result<Self> {
                let mut bytes = [0; _];
                from.read(&mut bytes).map(|()| Self::from_ne_bytes(bytes))
            }

            fn save_all(items: &[Self], to: &mut Writer) -> io::Result<()> {
                to.write(cast_slice(items))
            }

            fn load_all(count: usize, from: &mut Reader) -> io::Result<Vec<Self>> {
                let mut items = vec![0; count];
                from.read(cast_slice_mut(&mut items)).map(|()| items)
            }
        }
    )*};
}
image_of_bytes!(u8, u32, u64, i64, usize);

impl Image for bool {
    fn save(&self, to: &mut Writer) -> io::Result<()> {
        u8::from(*self).save(to)
    }

    fn load(from: &mut Reader) -> io::Result<Self> {
        Ok(u8::load(from)? != 0)
    }
}

impl Image for Type {
    fn save(&self, to: &mut Writer) -> io::Result<()> {
        match self {
            Type::Number => true.save(to),
            Type::Symbol => false.save(to),
        }
    }

    fn load(from: &mut Reader) -> io::Result<Self> {
        Ok(if bool::load(from)? { Type::Number } else { Type::Symbol })
    }
}

impl<const N: usize> Image for [u32; N] {
    fn save(&self, to: &mut Writer) -> io::Result<()> {
        to.write(cast_slice(self))
    }

    fn load(from: &mut Reader) -> io::Result<Self> {
        let mut words = [0; N];
        from.read(cast_slice_mut(&mut words)).map(|()| words)
    }
}

impl<A: Image, B: Image, C: Image, D: Image> Image for (A, B, C, D) {
    #[inline]
    fn save(&self, to: &mut Writer) -> io::Result<()> {
        self.0.save(to)?;
        self.1.save(to)?;
        self.2.save(to)?;
        self.3.save(to)
    }

    #[inline]
    fn load(from: &mut Reader) -> io::Result<Self> {
        Ok((A::load(from)?, B::load(from)?, C::load(from)?, D::load(from)?))
    }
}

impl<T: Image> Image for Box<T> {
    fn save(&self, to: &mut Writer) -> io::Result<()> {
        (**self).save(to)
    }

    fn load(from: &mut Reader) -> io::Result<Self> {
        T::load(from).map(Box::new)
    }
}

impl<T: Image> Image for Option<T> {
    fn save(&self, to: &mut Writer) -> io::Result<()> {
        self.is_some().save(to)?;
        self.iter().try_for_each(|it| it.save(to))
    }

    fn load(from: &mut Reader) -> io::Result<Self> {
        bool::load(from)?.then(|| T::load(from)).transpose()
    }
}

fn save_list<T: Image>(items: &[T], to: &mut Writer) -> io::Result<()> {
    items.len().save(to)?;
    T::save_all(items, to)
}

impl<T: Image> Image for Vec<T> {
    fn save(&self, to: &mut Writer) -> io::Result<()> {
        save_list(self, to)
    }

    fn load(from: &mut Reader) -> io::Result<Self> {
        T::load_all(usize::load(from)?, from)
    }
}

impl<T: Image> Image for Box<[T]> {
    fn save(&self, to: &mut Writer) -> io::Result<()> {
        save_list(self, to)
    }

    fn load(from: &mut Reader) -> io::Result<Self> {
        Vec::load(from).map(Box::from)
    }
}

impl Image for SmallVec<[u32; 4]> {
    #[inline]
    fn save(&self, to: &mut Writer) -> io::Result<()> {
        (self.len() as u32).save(to)?;
        to.write(cast_slice(self))
    }

    #[inline]
    fn load(from: &mut Reader) -> io::Result<Self> {
        let (mut items, length) = (SmallVec::new(), u32::load(from)? as usize);
        items.reserve_exact(length);
        items.resize(length, 0);
        from.read(cast_slice_mut(&mut items)).map(|()| items)
    }
}

impl<T: Pod> Image for Array<T> {
    fn save(&self, to: &mut Writer) -> io::Result<()> {
        self.len().save(to)?;
        to.write(cast_slice(self))
    }

    fn load(from: &mut Reader) -> io::Result<Self> {
        let mut items = Array::<T>::zeroed(usize::load(from)?);
        from.read(cast_slice_mut(&mut items)).map(|()| items)
    }
}

impl<T: Image + Ord> Image for BTreeSet<T> {
    fn save(&self, to: &mut Writer) -> io::Result<()> {
        self.len().save(to)?;
        self.iter().try_for_each(|it| it.save(to))
    }

    fn load(from: &mut Reader) -> io::Result<Self> {
        Vec::load(from).map(BTreeSet::from_iter)
    }
}

impl Image for HashSet<Vec<u32>> {
    fn save(&self, to: &mut Writer) -> io::Result<()> {
        self.len().save(to)?;
        self.iter().try_for_each(|it| it.save(to))
    }

    fn load(from: &mut Reader) -> io::Result<Self> {
        Vec::load(from).map(HashSet::from_iter)
    }
}

impl<K: Image + Ord, V: Image> Image for BTreeMap<K, V> {
    fn save(&self, to: &mut Writer) -> io::Result<()> {
        self.len().save(to)?;
        self.iter().try_for_each(|(key, value)| key.save(to).and_then(|()| value.save(to)))
    }

    fn load(from: &mut Reader) -> io::Result<Self> {
        (0..usize::load(from)?).map(|_| Ok((K::load(from)?, V::load(from)?))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LABEL: Label = Label { digest: 7, block_bytes: 16 };

    fn read(label: Label, image: &[u8]) -> io::Result<Vec<u8>> {
        let read_at = |offset: u64, into: &mut [u8]| {
            io::Read::read_exact(&mut image.get(offset as usize..).unwrap_or_default(), into)
        };
        Vec::load(&mut Reader::new(label, (&read_at, image.len() as u64), Parallelism::default())?)
    }

    #[test]
    fn an_image_of_any_length_is_read_only_whole_and_under_its_own_label() {
        for length in (0..50).chain(290..310) {
            let (bytes, mut image) = (Vec::from_iter((0..length).map(|at| at as u8)), Vec::new());
            let append = &mut |block: &[u8]| io::Write::write_all(&mut image, block);
            let mut writer = Writer::new(LABEL, append);
            bytes.save(&mut writer).and_then(|()| writer.finish()).unwrap();

            assert_eq!(read(LABEL, &image).unwrap(), bytes);
            assert!(read(Label { digest: 8, ..LABEL }, &image).is_err());
            for at in 0..image.len() {
                assert!(read(LABEL, &image[..at]).is_err(), "{at} of {} bytes", image.len());
                let mut flipped = image.clone();
                flipped[at] ^= 1 << (at % 8);
                assert!(read(LABEL, &flipped).is_err(), "a flip at {at} of {} bytes", image.len());
            }
        }
    }
}
