// Vectors of the widest floats that the compiler's flags allow. Each width has its own namespace, so that
// the linker never substitutes one instruction set's code for another's.
#pragma once

#include <immintrin.h>

#include <cstddef>
#include <cstdint>

#include "plant/native/kernels/blocks.h"

#if defined(__AVX512F__)
#define STORMMESH_SIMD_NAMESPACE avx512
#define STORMMESH_SIMD_WIDTH 16
#elif defined(__AVX2__)
#define STORMMESH_SIMD_NAMESPACE avx2
#define STORMMESH_SIMD_WIDTH 8
#else
#define STORMMESH_SIMD_NAMESPACE sse2
#define STORMMESH_SIMD_WIDTH 4
#endif

namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE {

inline constexpr size_t kWidth = STORMMESH_SIMD_WIDTH;

using Floats = float __attribute__((vector_size(4 * kWidth)));
using Integers = int32_t __attribute__((vector_size(4 * kWidth)));
// Vectors of 8-byte elements fill a register with half as many lanes.
using HalfFloats = float __attribute__((vector_size(2 * kWidth)));

using Doubles = double __attribute__((vector_size(4 * kWidth)));
using Longs = int64_t __attribute__((vector_size(4 * kWidth)));

template <typename Vector = Floats>
Vector load(const void* source) {
  Vector result;
  __builtin_memcpy(&result, source, sizeof result);
  return result;
}

template <typename Vector>
void store(void* destination, Vector value) {
  __builtin_memcpy(destination, &value, sizeof value);
}

inline Floats broadcast(float value) { return value - Floats{}; }

struct FloatPairs {
  Floats first;
  Floats second;
};

struct TablePosition {
  Integers index;
  Floats fraction;
};

// gather_half() joins these in registers. A gather instruction is slower, and so is the path through the
// stack that the compiler takes when lanes are assigned one by one.
template <typename Item>
__m128 gather_two(const Item* items, const uint32_t* indices) {
  return __m128(__m128d{load<double>(items + indices[0]), load<double>(items + indices[1])});
}

#if STORMMESH_SIMD_WIDTH == 16

// The masked forms avoid a false "uninitialized" warning inside the intrinsics of g++ 12.
inline Floats min(Floats left, Floats right) { return _mm512_maskz_min_ps(0xFFFF, left, right); }
inline Floats max(Floats left, Floats right) { return _mm512_maskz_max_ps(0xFFFF, left, right); }
inline Floats sqrt(Floats value) { return _mm512_maskz_sqrt_ps(0xFFFF, value); }
inline uint32_t get_sign_bits(Floats value) { return _mm512_movepi32_mask(__m512i(value)); }

inline Floats look_up(const float* table, Integers index) {
  return _mm512_permutex2var_ps(load(table), __m512i(index), load(table + kWidth));
}

template <typename Item>
Floats gather_half(const Item* items, const uint32_t* indices) {
  const __m256 low = _mm256_set_m128(gather_two(items, indices + 2), gather_two(items, indices));
  const __m256 high = _mm256_set_m128(gather_two(items, indices + 6), gather_two(items, indices + 4));
  return _mm512_insertf32x8(_mm512_castps256_ps512(low), high, 1);
}

#define STORMMESH_LOW_LANES 0, 1, 2, 3, 4, 5, 6, 7
#define STORMMESH_HIGH_LANES 8, 9, 10, 11, 12, 13, 14, 15
#define STORMMESH_EVEN_LANES 0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30
#define STORMMESH_ODD_LANES 1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27, 29, 31
#define STORMMESH_LOW_PAIRS 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23
#define STORMMESH_HIGH_PAIRS 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31

#elif STORMMESH_SIMD_WIDTH == 8

inline Floats min(Floats left, Floats right) { return _mm256_min_ps(left, right); }
inline Floats max(Floats left, Floats right) { return _mm256_max_ps(left, right); }
inline Floats sqrt(Floats value) { return _mm256_sqrt_ps(value); }
inline uint32_t get_sign_bits(Floats value) { return _mm256_movemask_ps(value); }

inline Floats look_up(const float* table, Integers index) {
  const auto permute = [&](size_t quarter) {
    return _mm256_permutevar8x32_ps(load(table + quarter * kWidth), __m256i(index));
  };
  const auto is_odd_quarter = __m256(index << 28);
  return _mm256_blendv_ps(_mm256_blendv_ps(permute(0), permute(1), is_odd_quarter),
                          _mm256_blendv_ps(permute(2), permute(3), is_odd_quarter), __m256(index << 27));
}

template <typename Item>
Floats gather_half(const Item* items, const uint32_t* indices) {
  return _mm256_set_m128(gather_two(items, indices + 2), gather_two(items, indices));
}

#define STORMMESH_LOW_LANES 0, 1, 2, 3
#define STORMMESH_HIGH_LANES 4, 5, 6, 7
#define STORMMESH_EVEN_LANES 0, 2, 4, 6, 8, 10, 12, 14
#define STORMMESH_ODD_LANES 1, 3, 5, 7, 9, 11, 13, 15
#define STORMMESH_LOW_PAIRS 0, 8, 1, 9, 2, 10, 3, 11
#define STORMMESH_HIGH_PAIRS 4, 12, 5, 13, 6, 14, 7, 15

#else

inline Floats min(Floats left, Floats right) { return _mm_min_ps(left, right); }
inline Floats max(Floats left, Floats right) { return _mm_max_ps(left, right); }
inline Floats sqrt(Floats value) { return _mm_sqrt_ps(value); }
inline uint32_t get_sign_bits(Floats value) { return _mm_movemask_ps(value); }

inline Floats look_up(const float* table, Integers index) {
  return Floats{table[index[0]], table[index[1]], table[index[2]], table[index[3]]};
}

template <typename Item>
Floats gather_half(const Item* items, const uint32_t* indices) {
  return gather_two(items, indices);
}

#define STORMMESH_LOW_LANES 0, 1
#define STORMMESH_HIGH_LANES 2, 3
#define STORMMESH_EVEN_LANES 0, 2, 4, 6
#define STORMMESH_ODD_LANES 1, 3, 5, 7
#define STORMMESH_LOW_PAIRS 0, 4, 1, 5
#define STORMMESH_HIGH_PAIRS 2, 6, 3, 7

#endif

inline Floats min(Floats left, float right) { return min(left, broadcast(right)); }
inline Floats max(Floats left, float right) { return max(left, broadcast(right)); }
inline Floats abs(Floats value) { return Floats(Integers(value) & INT32_MAX); }

// `fraction` is from 0 to 1 across the table.
inline TablePosition locate_in_table(Floats fraction) {
  const Floats position = min(fraction * (kTableSize - 1), kTableSize - 1.00001F);
  const Integers index = __builtin_convertvector(position, Integers);
  return {index, position - __builtin_convertvector(index, Floats)};
}

// For each lane, the two floats at items[indices[lane]].
template <typename Item>
FloatPairs gather_pairs(const Item* items, const uint32_t* indices) {
  const Floats low = gather_half(items, indices);
  const Floats high = gather_half(items, indices + kWidth / 2);
  return {__builtin_shufflevector(low, high, STORMMESH_EVEN_LANES),
          __builtin_shufflevector(low, high, STORMMESH_ODD_LANES)};
}

inline void store_signals(StoreSignal* signals, FloatPairs pairs) {
  store(signals, __builtin_shufflevector(pairs.first, pairs.second, STORMMESH_LOW_PAIRS));
  store(signals + kWidth / 2, __builtin_shufflevector(pairs.first, pairs.second, STORMMESH_HIGH_PAIRS));
}

// Adding 1.5 * 2^52 to a double leaves the nearest integer in its low bits. Only AVX-512 has an
// instruction for conversions of 64-bit integers.
inline constexpr double kIntegerBias = 0x1.8p52;
inline constexpr int64_t kIntegerBiasBits = __builtin_bit_cast(int64_t, kIntegerBias);

// The lanes of a Floats as 64-bit integers.
struct LongPair {
  Longs low;
  Longs high;

  LongPair operator+(const LongPair& other) const { return {low + other.low, high + other.high}; }
  LongPair operator-(const LongPair& other) const { return {low - other.low, high - other.high}; }
};

inline LongPair load_longs(const int64_t* source) {
  return {load<Longs>(source), load<Longs>(source + kWidth / 2)};
}

inline void store_longs(int64_t* destination, LongPair value) {
  store(destination, value.low);
  store(destination + kWidth / 2, value.high);
}

// In this conversion and the next, magnitudes must be under 2^51.
inline Floats convert_to_floats(LongPair value) {
  const auto convert = [](Longs half) {
    return __builtin_convertvector(Doubles(half + kIntegerBiasBits) - kIntegerBias, HalfFloats);
  };
  return __builtin_shufflevector(convert(value.low), convert(value.high), STORMMESH_LOW_LANES,
                                 STORMMESH_HIGH_LANES);
}

inline LongPair round_to_longs(Floats value) {
  const auto convert = [](HalfFloats half) {
    return Longs(__builtin_convertvector(half, Doubles) + kIntegerBias) - kIntegerBiasBits;
  };
  return {convert(__builtin_shufflevector(value, value, STORMMESH_LOW_LANES)),
          convert(__builtin_shufflevector(value, value, STORMMESH_HIGH_LANES))};
}

// For positive normal values: the exponent's bits, plus the series of atanh for the mantissa.
inline Floats compute_log2(Floats value) {
  constexpr int32_t kRootHalfBits = 0x3F3504F3;
  const Integers exponent = (Integers(value) - kRootHalfBits) >> 23;
  const auto mantissa = Floats(Integers(value) - exponent * (1 << 23));
  const Floats ratio = (mantissa - 1) / (mantissa + 1);
  const Floats square = ratio * ratio;
  return __builtin_convertvector(exponent, Floats) +
         ratio * (2.8853901F + square * (0.9617967F + square * (0.5770780F + square * 0.4121986F)));
}

// The nearest whole power, times Taylor's series for the rest.
inline Floats compute_exp2(Floats exponent) {
  constexpr float kRoundingBias = 0x1.8p23F;
  const Floats bounded = min(max(exponent, -100), 100);
  const Floats whole = (bounded + kRoundingBias) - kRoundingBias;
  const Floats rest = bounded - whole;
  const Floats tail = 0.05550411F + rest * (0.009618129F + rest * (0.001333356F + rest * 0.0001540353F));
  const Floats series = 1 + rest * (0.6931472F + rest * (0.2402265F + rest * tail));
  return Floats(Integers(series) + __builtin_convertvector(whole, Integers) * (1 << 23));
}

inline Floats compute_power(Floats base, float exponent) {
  return base > 1e-20F ? compute_exp2(exponent * compute_log2(max(base, 1e-20F))) : 0;
}

}  // namespace stormmesh::native::STORMMESH_SIMD_NAMESPACE
