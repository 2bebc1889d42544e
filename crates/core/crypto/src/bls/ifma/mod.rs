//! The Miller loop of the optimal ate pairing, with one pair of points in each AVX-512 lane.
//!
//! The target field is the polynomials in `w` modulo `w^6 = 1 + u`, and keys lie on the twist
//! `y^2 = x^3 + 4 (1 + u)`. The final exponentiation removes every factor from a subfield, so lines
//! keep no denominator. No step branches on a value. See `journal/pairings-with-ifma.md`.

mod field;

use blst::{blst_fp, blst_fp2, blst_fp6, blst_fp12, blst_p1_affine, blst_p2_affine};

use self::field::{Element, Factor, sum_products};
use crate::ifma::{Ifma, LANE_COUNT};

/// The magnitude of the curve's parameter, which is negative.
const LOOP_COUNT: u64 = 0xd201_0000_0001_0000;

/// The coefficients of `w^0` to `w^5`, each with weight 1.
type Polynomial = [Element; 6];

/// The line `y = slope * x + intercept` on the twist, multiplied by `denominator`.
struct Line {
    intercept: Element,
    slope: Factor,
    denominator: Factor,
}

/// Eight pairs.
struct PairVector {
    point: [Factor; 2],
    key: [Factor; 2],
    /// The homogeneous coordinates of the current multiple of `key`. A key has prime order, so
    /// this is never the identity, and never equal or opposite to `key` in an addition.
    multiple: [Factor; 3],
}

fn convert_real(real: blst_fp) -> blst_fp2 {
    blst_fp2 { fp: [real, blst_fp::default()] }
}

impl PairVector {
    /// Spare lanes get the point `(0, 0)`, at which every line has its value in a subfield.
    #[target_feature(enable = "avx512ifma")]
    fn new(keys: &[blst_p2_affine], points: &[blst_p1_affine], one: &Factor) -> Self {
        let points = std::array::from_fn(|lane| points.get(lane).copied().unwrap_or_default());
        let point = [points.map(|point| point.x), points.map(|point| point.y)];
        let keys = std::array::from_fn(|lane| keys[lane % keys.len()]);
        let key =
            [keys.map(|key| key.x), keys.map(|key| key.y)].map(|lanes| Factor::from_lanes(lanes));
        Self {
            point: point.map(|lanes| Factor::from_lanes(lanes.map(convert_real))),
            key,
            multiple: [key[0], key[1], *one],
        }
    }

    /// Returns the tangent. The formulas are those of Costello, Lange and Naehrig, and the largest
    /// weight is 78.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn double_multiple(&mut self) -> Line {
        let [x, y, z] = &self.multiple;
        let y_square = y.multiply_by(y);
        let z_term = z.multiply_by(z).multiply_by_nonresidue().scale_by::<12>();
        let line = Line {
            intercept: z_term.add_multiples::<1, -1>(&y_square),
            slope: x.multiply_by(x).scale_by::<3>().to_factor(),
            denominator: y.multiply_by(z).scale_by::<2>().to_factor(),
        };
        let (square_factor, double_product) =
            (y_square.to_factor(), x.multiply_by(y).scale_by::<2>().to_factor());
        let x = double_product.multiply_by(&y_square.add_multiples::<1, -3>(&z_term).to_factor());
        let y = sum_products(&[
            [&square_factor, &square_factor],
            [&z_term.to_factor(), &y_square.add_multiples::<6, -3>(&z_term).to_factor()],
        ]);
        let z = square_factor.multiply_by(&line.denominator).scale_by::<4>();
        self.multiple = [x.to_factor(), y.to_factor(), z.to_factor()];
        line
    }

    /// Returns the line through the multiple and the key.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_key(&mut self, minus_one: &Factor) -> Line {
        let ([x, y, z], [key_x, key_y]) = (&self.multiple, &self.key);
        let rise = sum_products(&[[key_y, z], [y, minus_one]]).to_factor();
        let run = sum_products(&[[key_x, z], [x, minus_one]]).to_factor();
        let run_square = run.multiply_by(&run).to_factor();
        let (run_cube, scaled_x) = (run_square.multiply_by(&run), run_square.multiply_by(x));
        let sum_x = (rise.multiply_by(&rise).to_factor().multiply_by(z))
            .add_multiples::<1, -1>(&run_cube)
            .add_multiples::<1, -2>(&scaled_x);
        let y = (rise.multiply_by(&scaled_x.add_multiples::<1, -1>(&sum_x).to_factor()))
            .add_multiples::<1, -1>(&run_cube.to_factor().multiply_by(y));
        let (x, z) = (run.multiply_by(&sum_x.to_factor()), run_cube.to_factor().multiply_by(z));
        self.multiple = [x.to_factor(), y.to_factor(), z.to_factor()];
        let intercept = run.multiply_by(key_y).add_multiples::<1, -1>(&rise.multiply_by(key_x));
        Line { intercept, slope: rise, denominator: run }
    }

    /// Multiplies `product` by the value of `line` at the negated point. The negation stands for
    /// the sign of the curve's parameter.
    #[target_feature(enable = "avx512ifma")]
    fn apply_line(&self, line: &Line, product: &mut Polynomial) {
        let intercept = line.intercept.to_factor();
        let x_term = convert_coefficient(&line.slope.multiply_by(&self.point[0]));
        let y_term = convert_coefficient(&line.denominator.multiply_by(&self.point[1]));
        let factors = product.each_ref().map(|coefficient| coefficient.to_factor());
        for (degree, coefficient) in product.iter_mut().enumerate() {
            *coefficient = sum_products(&[
                [&factors[degree], &intercept],
                [&factors[(degree + 4) % 6], &x_term[usize::from(degree < 2)]],
                [&factors[(degree + 3) % 6], &y_term[usize::from(degree < 3)]],
            ]);
        }
    }
}

/// Returns the factor for a product with a degree below 6, and that for the other products.
#[target_feature(enable = "avx512f")]
fn convert_coefficient(coefficient: &Element) -> [Factor; 2] {
    [coefficient.to_factor(), coefficient.multiply_by_nonresidue().to_factor()]
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn square_polynomial(polynomial: &mut Polynomial) {
    let factors = polynomial.each_ref().map(|coefficient| convert_coefficient(coefficient));
    let doubles = polynomial.each_ref().map(|coefficient| coefficient.scale_by::<2>().to_factor());
    for (degree, coefficient) in polynomial.iter_mut().enumerate() {
        let degrees = (0..6).map(|left| (left, (degree + 6 - left) % 6));
        let pairs = degrees.filter(|(left, right)| left <= right).map(|(left, right)| {
            let left_factor = if left == right { &factors[left][0] } else { &doubles[left] };
            [left_factor, &factors[right][(left + right) / 6]]
        });
        *coefficient = sum_products(&Vec::from_iter(pairs));
    }
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn run_miller_loops(keys: &[blst_p2_affine], points: &[blst_p1_affine]) -> blst_fp12 {
    let identity = blst_fp12::default();
    let [one, zero, _] = identity.fp6[0].fp2.map(|value| Factor::from_lanes([value; _]));
    let mut product = [one, zero, zero, zero, zero, zero].map(|factor| factor.multiply_by(&one));
    let minus_one = product[0].scale_by::<-1>().to_factor();
    let groups = keys.chunks(LANE_COUNT).zip(points.chunks(LANE_COUNT));
    let mut vectors =
        Vec::from_iter(groups.map(|(keys, points)| PairVector::new(keys, points, &one)));
    for bit_index in (0..LOOP_COUNT.ilog2()).rev() {
        square_polynomial(&mut product);
        for vector in &mut vectors {
            let tangent = vector.double_multiple();
            vector.apply_line(&tangent, &mut product);
            if LOOP_COUNT >> bit_index & 1 == 1 {
                let secant = vector.add_key(&minus_one);
                vector.apply_line(&secant, &mut product);
            }
        }
    }
    let coefficients = product.map(|coefficient| coefficient.to_scaled_lanes());
    let extract_lane = |lane: usize| blst_fp12 {
        fp6: [[0, 2, 4], [1, 3, 5]]
            .map(|degrees| blst_fp6 { fp2: degrees.map(|degree| coefficients[degree][lane]) }),
    };
    (0..LANE_COUNT).fold(identity, |result, lane| result * extract_lane(lane))
}

impl Ifma {
    /// Returns a value whose final exponentiation equals that of [`blst_fp12::miller_loop_n`].
    #[allow(unsafe_code)]
    pub(super) fn run_miller_loops(
        self,
        keys: &[blst_p2_affine],
        points: &[blst_p1_affine],
    ) -> blst_fp12 {
        // SAFETY: the function is safe on a CPU with its target features.
        unsafe { run_miller_loops(keys, points) }
    }
}
