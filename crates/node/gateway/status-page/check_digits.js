// The check digits of a payment id. The API returns bare ids, and browsers have no BLAKE3.

const IV = [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const MESSAGE_PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
// The indexes of the state's four columns and four diagonals.
const QUARTER_ROUNDS = [[0, 4, 8, 12], [1, 5, 9, 13], [2, 6, 10, 14], [3, 7, 11, 15], [0, 5, 10, 15], [1, 6, 11, 12], [2, 7, 8, 13], [3, 4, 9, 14]];
const ROUND_COUNT = 7;
const BLOCK_BYTES = 64;
// CHUNK_START, CHUNK_END and ROOT.
const SINGLE_BLOCK_FLAGS = 1 | 2 | 8;

const rotateRight = (word, bitCount) => (word >>> bitCount) | (word << (32 - bitCount));

// Returns the first 4 bytes of the BLAKE3 hash of `text`, which must fit one block, in hexadecimal.
function computeHashPrefix(text) {
  const block = new DataView(new ArrayBuffer(BLOCK_BYTES));
  const bytes = new TextEncoder().encode(text);
  new Uint8Array(block.buffer).set(bytes);
  let words = Array.from({ length: 16 }, (_, index) => block.getUint32(4 * index, true));
  const state = Uint32Array.of(...IV, ...IV.slice(0, 4), 0, 0, bytes.length, SINGLE_BLOCK_FLAGS);
  function mixWord([a, b, c, d], word, firstRotation, secondRotation) {
    state[a] += state[b] + word;
    state[d] = rotateRight(state[d] ^ state[a], firstRotation);
    state[c] += state[d];
    state[b] = rotateRight(state[b] ^ state[c], secondRotation);
  }
  for (let round = 0; round < ROUND_COUNT; round++) {
    QUARTER_ROUNDS.forEach((indexes, step) => {
      mixWord(indexes, words[2 * step], 16, 12);
      mixWord(indexes, words[2 * step + 1], 8, 7);
    });
    words = MESSAGE_PERMUTATION.map((index) => words[index]);
  }
  block.setUint32(0, state[0] ^ state[8], true);
  return block.getUint32(0).toString(16).padStart(8, "0");
}

// `sender` has at most 25 characters and `paymentId` 36, so the hashed text fits one block.
export const formatPaymentId = (sender, paymentId) => `${paymentId}.${computeHashPrefix(`${sender} ${paymentId}`)}`;
